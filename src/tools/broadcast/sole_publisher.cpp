#include "broadcast/sole_publisher.h"

#include <absl/strings/numbers.h>

#include "base/codec.h"
#include "base/text_hash.h"
#include "broadcast/forms.h"

namespace harborline::broadcast {

SolePublisher::SolePublisher(const mqtt::Broker& broker, std::string_view duty, std::string_view pattern)
    : broker_(broker),
      client_id_(broker.client_id(text_hash("duty", duty))),
      beat_topic_("harborline/publisher/" + mqtt::topic_level(client_id_)),
      claims_topic_(fmt::format("harborline/publisher/vehicles{:016x}", text_hash("pattern", pattern))),
      claims_(text_hash("duty", duty)),
      watcher_(broker, {.topics = {beat_topic_, claims_topic_},
                        .on_message = std::bind_front(&SolePublisher::hear, this),
                        .on_subscribed = [this] { restart_watch(); }}) {}

void SolePublisher::tick(Instant now, std::size_t served) {
  if (publisher_ && publisher_->has_ended()) {
    publisher_.reset();
    publishing_since_ = Instant::max();
    restart_watch();
  }
  if (!publisher_ && watcher_.is_connected() && should_take_over(served, now))
    publisher_.emplace(
        broker_, mqtt::SessionOptions{.client_id = client_id_,
                                      .reconnects = false,
                                      .on_refused = std::bind_front(&SolePublisher::note_refusal, this)});
  if (!publisher_ || !publisher_->is_connected()) return;
  publishing_since_ = std::min(publishing_since_, BootClock::now());
  if (served == 0 || now < next_beat_) return;
  next_beat_ = now + Watch::kBeat;
  // With no beat, a gateway that is nearer takes over.
  if (publisher_->is_slow())
    return note_trouble(
        fmt::format("The broker {} takes over 150 ms to answer, so scenes are late.", broker_.address.text()),
        Watch::kLack);
  const std::string beat = std::to_string(served);
  publisher_->publish(beat_topic_, {beat.begin(), beat.end()}, now + Watch::kSilence);
}

void SolePublisher::publish(std::string topic, Bytes message, Instant asked) {
  if (may_publish(asked))
    publisher_->publish(std::move(topic), std::move(message), asked + kDeadline - kLeastTimeLeft);
}

void SolePublisher::claim(std::vector<VehicleId> vehicles, Instant now) {
  if (!may_publish(now)) vehicles.clear();
  std::unique_lock lock(mutex_);
  const Claims::Notice notice = claims_.claim(std::move(vehicles), now);
  lock.unlock();
  if (!notice.vehicles.empty()) publish(claims_topic_, encode(notice), now);
}

bool SolePublisher::may_publish(VehicleId vehicle, Instant asked) const {
  const std::lock_guard lock(mutex_);
  return claims_.may_publish(vehicle, asked);
}

void SolePublisher::hear(std::string_view topic, ByteView beat) {
  const std::lock_guard lock(mutex_);
  if (topic == claims_topic_)
    return claims_.hear(decode<Claims::Notice>(beat).value_or(Claims::Notice{}), BootClock::now());
  if (std::size_t count = 0; absl::SimpleAtoi(std::string(beat.begin(), beat.end()), &count))
    watch_.hear(count, BootClock::now());
}

void SolePublisher::note_refusal(std::string_view topic, std::string_view cause) {
  // Long enough for a city's topics to be tried in turn.
  constexpr Duration kRefusalLasts = 30s;
  note_trouble(fmt::format("The broker {} refuses what is published on \"{}\": {}", broker_.address.text(),
                           topic, cause),
               kRefusalLasts);
}

void SolePublisher::note_trouble(std::string trouble, Duration lasting) {
  const std::lock_guard lock(mutex_);
  trouble_ = std::move(trouble);
  trouble_lapses_ = BootClock::now() + lasting;
}

std::optional<std::string> SolePublisher::trouble() const {
  if (auto lost = watcher_.trouble()) return lost;
  const std::lock_guard lock(mutex_);
  return BootClock::now() < trouble_lapses_ ? std::optional(trouble_) : std::nullopt;
}

void SolePublisher::restart_watch() {
  const std::lock_guard lock(mutex_);
  watch_.restart(BootClock::now());
}

bool SolePublisher::should_take_over(std::size_t served, Instant now) {
  const std::lock_guard lock(mutex_);
  return watch_.should_take_over(served, now);
}

}  // namespace harborline::broadcast
