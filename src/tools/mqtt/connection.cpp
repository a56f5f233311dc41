#include "mqtt/connection.h"

#include <mqtt_protocol.h>
#include <spdlog/spdlog.h>

#include <algorithm>

namespace harborline::mqtt {
namespace {

// A broker that stalls still has its kernel take what is sent, and would pass it all on late. So it is asked
// for an answer this often, and is sent nothing while one is overdue. A shorter wait leaves less in a stalled
// broker's hands, and shuts out a distant one.
constexpr Duration kProbeEvery = 20ms;
constexpr Duration kProbeOverdue = kDeadline;
constexpr const char* kProbeTopic = "harborline/never-subscribed";
// One that is sent nothing is asked after this much silence, or a hung one would pass for a quiet one.
constexpr Duration kProbeSilenceAfter = 250ms;
constexpr int kMessagesInABatch = 256;

// A broker says nothing of what it refuses at QoS 0, so one message in so long goes at QoS 1. Shorter finds
// one denied topic among many sooner.
constexpr Duration kSampleEvery = 100ms;
constexpr int kSampleExpiresS = 1;  // The least. A broker would otherwise keep it for absent subscribers.

bool is_within(std::string_view filter, const char* topic) {
  constexpr std::string_view kShared = "$share/";
  if (filter.starts_with(kShared)) filter.remove_prefix(filter.find('/', kShared.size()) + 1);
  bool matches = false;
  mosquitto_topic_matches_sub(std::string(filter).c_str(), topic, &matches);
  return matches;
}

Connection& connection_of(void* client) {
  return *static_cast<Connection*>(static_cast<Client*>(client)->owner);
}

}  // namespace

Connection::Connection(std::unique_ptr<Client> dialled, const SessionOptions& options)
    : options_(options), client_(std::move(dialled)) {
  client_->owner = this;
  mosquitto* const client = handle();
  mosquitto_connect_callback_set(
      client, [](mosquitto*, void* self, int reason) { connection_of(self).on_connect(reason); });
  mosquitto_subscribe_callback_set(client, [](mosquitto*, void* self, int, int count, const int* reasons) {
    connection_of(self).on_subscribe({reasons, static_cast<std::size_t>(count)});
  });
  mosquitto_unsubscribe_callback_set(
      client, [](mosquitto*, void* self, int) { connection_of(self).on_probe_answered(); });
  mosquitto_message_callback_set(client, [](mosquitto*, void* self, const mosquitto_message* message) {
    connection_of(self).on_message(*message);
  });
  mosquitto_publish_v5_callback_set(
      client, [](mosquitto*, void* self, int id, int reason, const mosquitto_property*) {
        connection_of(self).on_published(id, reason);
      });
}

void Connection::on_message(const mosquitto_message& message) {
  ++messages_;
  if (message.topic == nullptr) return;
  // A topic may stand for a vehicle that only another broker is trusted to speak for.
  const auto has_it = [&](const std::string& filter) { return is_within(filter, message.topic); };
  if (std::ranges::none_of(options_.topics, has_it)) {
    if (!std::exchange(has_warned_, true))
      spdlog::warn("a broker sends topics that it was not asked for, such as {:?}. They are dropped",
                   std::string_view(message.topic));
    return;
  }
  const ByteView bytes(static_cast<const std::uint8_t*>(message.payload), message.payloadlen);
  if (options_.on_message) options_.on_message(message.topic, bytes);
}

void Connection::on_probe_answered() {
  heard_ = BootClock::now();
  slow_answers_ =
      heard_ - std::exchange(unanswered_since_, {}).value_or(heard_) > kProbeOverdue ? slow_answers_ + 1 : 0;
}

void Connection::on_published(int id, int reason) {
  const auto sample = samples_.extract(id);
  if (sample && reason >= MQTT_RC_UNSPECIFIED)
    options_.on_refused(sample.mapped(), mosquitto_reason_string(reason));
}

void Connection::on_connect(int reason) {
  if (reason != MQTT_RC_SUCCESS) {
    refusal_ = fmt::format("it refused the connection: {}", mosquitto_reason_string(reason));
    return;
  }
  if (options_.topics.empty()) return on_subscribe({});
  std::vector<std::string> topics = options_.topics;
  std::vector<char*> names;
  names.reserve(topics.size());
  bool is_shared = false;  // The standard forbids those to leave out the client's own messages.
  for (std::string& topic : topics) {
    names.push_back(topic.data());
    is_shared |= topic.starts_with("$share/");
  }
  mosquitto_subscribe_multiple(handle(), nullptr, static_cast<int>(names.size()), names.data(), 0,
                               MQTT_SUB_OPT_SEND_RETAIN_NEVER | (is_shared ? 0 : MQTT_SUB_OPT_NO_LOCAL),
                               nullptr);
}

void Connection::on_subscribe(std::span<const int> reasons) {
  for (std::size_t index = 0; index < std::min(reasons.size(), options_.topics.size()); ++index) {
    if (reasons[index] < MQTT_RC_UNSPECIFIED) continue;
    refusal_ = fmt::format("it refused the topic \"{}\": {}", options_.topics[index],
                           mosquitto_reason_string(reasons[index]));
    return;
  }
  is_up_ = true;
  heard_ = BootClock::now();
  unanswered_since_.reset();
  // With a handler, the library formats a line for every message.
  mosquitto_log_callback_set(handle(), nullptr);
  if (options_.on_subscribed) options_.on_subscribed();
}

void Connection::check(int result) const {
  if (!refusal_.empty()) throw Error("{}", refusal_);
  client_->check(result);
}

int Connection::exchange() {
  messages_ = 0;
  // The library reads one packet at a time, and doesn't say whether there was one.
  for (int reads = 0; reads <= messages_ && reads < kMessagesInABatch; ++reads)
    check(mosquitto_loop_read(handle(), 1));
  if (wants_to_write()) check(mosquitto_loop_write(handle(), 1));
  check(mosquitto_loop_misc(handle()));
  const Instant now = BootClock::now();
  if (messages_ > 0) heard_ = now;
  if (unanswered_since_ && now - std::max(*unanswered_since_, heard_) > kPatience)
    throw Error("it does not answer");
  if (now - heard_ >= kProbeSilenceAfter) probe(now);
  return messages_;
}

void Connection::probe(Instant now) {
  if (unanswered_since_ || now < probe_at_) return;
  check(mosquitto_unsubscribe(handle(), nullptr, kProbeTopic));
  unanswered_since_ = now;
  probe_at_ = now + kProbeEvery;
}

bool Connection::is_keeping_up(Instant now) const {
  return is_up_ && !wants_to_write() && now - unanswered_since_.value_or(now) < kProbeOverdue;
}

int Connection::publish_sample(const std::string& topic, ByteView message) {
  mosquitto_property* expiry = nullptr;
  check(mosquitto_property_add_int32(&expiry, MQTT_PROP_MESSAGE_EXPIRY_INTERVAL, kSampleExpiresS));
  int id = 0;
  const int result = mosquitto_publish_v5(handle(), &id, topic.c_str(), static_cast<int>(message.size()),
                                          message.data(), 1, false, expiry);
  mosquitto_property_free_all(&expiry);
  if (result == MOSQ_ERR_SUCCESS) samples_[id] = topic;
  return result;
}

void Connection::publish(const std::string& topic, ByteView message, Instant now) {
  // Every topic in use has had its turn.
  if (now > sample_at_ + 5 * kSampleEvery) sampled_.clear();
  const bool is_sample = options_.on_refused && now >= sample_at_ && sampled_.insert(topic).second;
  if (is_sample) sample_at_ = now + kSampleEvery;
  int result = is_sample ? publish_sample(topic, message) : MOSQ_ERR_QOS_NOT_SUPPORTED;
  if (result == MOSQ_ERR_QOS_NOT_SUPPORTED)
    result = mosquitto_publish(handle(), nullptr, topic.c_str(), static_cast<int>(message.size()),
                               message.data(), 0, false);
  if (result != MOSQ_ERR_OVERSIZE_PACKET) {
    check(result);
  } else if (options_.on_refused) {
    options_.on_refused(topic, fmt::format("{} bytes are over its limit", message.size()));
  }
  probe(now);
}

}  // namespace harborline::mqtt
