#include "broadcast/sole_publisher.h"

#include <absl/strings/numbers.h>

#include "base/text_hash.h"
#include "broadcast/forms.h"

namespace harborline::broadcast {

// Every broker takes a client id of up to 23 letters and digits.
SolePublisher::SolePublisher(const mqtt::Broker& broker, std::string_view duty)
    : broker_(broker),
      client_id_(fmt::format("harborline{:012x}", text_hash("duty", duty) >> 16)),
      beat_topic_("harborline/publisher/" + client_id_),
      watcher_(broker, {.topics = {beat_topic_},
                        .on_message = [this](std::string_view, ByteView beat) { hear(beat); },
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
  const std::string beat = std::to_string(served);
  publisher_->publish(beat_topic_, {beat.begin(), beat.end()}, now + Watch::kSilence);
}

void SolePublisher::publish(std::string topic, Bytes message, Instant asked) {
  if (may_publish(asked))
    publisher_->publish(std::move(topic), std::move(message), asked + kDeadline - kLeastTimeLeft);
}

void SolePublisher::hear(ByteView beat) {
  const std::lock_guard lock(mutex_);
  if (std::size_t count = 0; absl::SimpleAtoi(std::string(beat.begin(), beat.end()), &count))
    watch_.hear(count, BootClock::now());
}

void SolePublisher::note_refusal(std::string_view topic, std::string_view cause) {
  // Long enough for a city's topics to be tried in turn.
  constexpr Duration kRefusalLasts = 30s;
  const std::lock_guard lock(mutex_);
  refusal_ = fmt::format("The broker {} refuses what is published on \"{}\": {}", broker_.address.text(),
                         topic, cause);
  refusal_lapses_ = BootClock::now() + kRefusalLasts;
}

std::optional<std::string> SolePublisher::trouble() const {
  if (auto lost = watcher_.trouble()) return lost;
  const std::lock_guard lock(mutex_);
  return BootClock::now() < refusal_lapses_ ? std::optional(refusal_) : std::nullopt;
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
