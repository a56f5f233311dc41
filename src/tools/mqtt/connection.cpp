#include "mqtt/connection.h"

#include <mqtt_protocol.h>
#include <netdb.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>
#include <poll.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <array>

namespace harborline::mqtt {
namespace {

// A broker that stalls still has its kernel take what is sent, and would pass it all on late. So it is asked
// for an answer this often, and is sent nothing while one is overdue. A shorter wait leaves less in a stalled
// broker's hands, and shuts out a distant one.
constexpr Duration kProbeEvery = 20ms;
constexpr Duration kProbeOverdue = kDeadline;
constexpr const char* kProbeTopic = "harborline/never-subscribed";
// For any answer. Shorter finds a dead broker sooner, and gives up on a busy one.
constexpr Duration kPatience = 3s;
constexpr int kKeepAliveS = 5;  // The library's least.
constexpr int kMessagesInABatch = 256;

// A broker says nothing of what it refuses at QoS 0, so one message in so long goes at QoS 1. Shorter finds
// one denied topic among many sooner.
constexpr Duration kSampleEvery = 100ms;
constexpr int kSampleExpiresS = 1;  // The least. A broker would otherwise keep it for absent subscribers.

std::vector<std::string> numeric_hosts_of(const std::string& name) {
  const addrinfo hints{.ai_socktype = SOCK_STREAM};
  addrinfo* found = nullptr;
  if (const int fault = getaddrinfo(name.c_str(), nullptr, &hints, &found))
    throw Error("{}", gai_strerror(fault));
  std::vector<std::string> hosts;
  for (const addrinfo* one = found; one != nullptr; one = one->ai_next) {
    std::array<char, NI_MAXHOST> host{};
    getnameinfo(one->ai_addr, one->ai_addrlen, host.data(), host.size(), nullptr, 0, NI_NUMERICHOST);
    hosts.emplace_back(host.data());
  }
  freeaddrinfo(found);
  return hosts;
}

bool is_within(std::string_view filter, const char* topic) {
  constexpr std::string_view kShared = "$share/";
  if (filter.starts_with(kShared)) filter.remove_prefix(filter.find('/', kShared.size()) + 1);
  bool matches = false;
  mosquitto_topic_matches_sub(std::string(filter).c_str(), topic, &matches);
  return matches;
}

Connection& connection_of(void* context) { return *static_cast<Connection*>(context); }
const char* or_null(const std::string& text) { return text.empty() ? nullptr : text.c_str(); }

}  // namespace

Connection::Connection(const Broker& broker, const SessionOptions& options, std::size_t turn)
    : options_(options),
      host_(broker.address.host),
      client_(mosquitto_new(or_null(options.client_id), true, this), mosquitto_destroy) {
  if (!client_) check(MOSQ_ERR_ERRNO);
  check(mosquitto_int_option(client_.get(), MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5));
  check(mosquitto_int_option(client_.get(), MOSQ_OPT_TCP_NODELAY, 1));
  check(mosquitto_username_pw_set(client_.get(), or_null(broker.username), or_null(broker.password)));
  set_handlers();
  const std::vector<std::string> hosts = numeric_hosts_of(host_);
  turn %= hosts.size();
  if (broker.uses_tls) secure(broker);
  if (broker.uses_tls && turn > 0) check_name_apart();
  const std::string& host = broker.uses_tls && turn == 0 ? host_ : hosts[turn];
  check(mosquitto_connect_async(client_.get(), host.c_str(), broker.address.port, kKeepAliveS));
}

// The library dials only a name's first address, and checks the certificate against whatever it dials. So for
// any other address, OpenSSL is given the name instead.
void Connection::check_name_apart() {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free);
  X509_VERIFY_PARAM* const checks = context ? SSL_CTX_get0_param(context.get()) : nullptr;
  if (checks == nullptr || X509_VERIFY_PARAM_set1_host(checks, host_.c_str(), 0) != 1)
    throw Error("can't set up TLS");
  X509_VERIFY_PARAM_set_hostflags(checks, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  SSL_CTX_set_app_data(context.get(), host_.data());
  SSL_CTX_set_info_callback(context.get(), [](const SSL* link, int event, int) {
    if (event == SSL_CB_HANDSHAKE_START)
      SSL_set_tlsext_host_name(const_cast<SSL*>(link), SSL_CTX_get_app_data(SSL_get_SSL_CTX(link)));
  });
  check(mosquitto_void_option(client_.get(), MOSQ_OPT_SSL_CTX, context.get()));
  check(mosquitto_int_option(client_.get(), MOSQ_OPT_SSL_CTX_WITH_DEFAULTS, 1));
  check(mosquitto_tls_insecure_set(client_.get(), true));
}

void Connection::secure(const Broker& broker) {
  constexpr const char* kSystemAuthorities = "/etc/ssl/certs";
  const auto no_passphrase = [](char*, int, int, void*) { return 0; };
  check(mosquitto_tls_set(
      client_.get(), or_null(broker.ca_file.native()), broker.ca_file.empty() ? kSystemAuthorities : nullptr,
      or_null(broker.certificate_file.native()), or_null(broker.key_file.native()), no_passphrase));
}

void Connection::set_handlers() {
  mosquitto* const client = client_.get();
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
  mosquitto_log_callback_set(client, [](mosquitto*, void* self, int level, const char* line) {
    if (level == MOSQ_LOG_ERR && connection_of(self).detail_.empty()) connection_of(self).detail_ = line;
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
  const Instant now = BootClock::now();
  slow_answers_ =
      now - std::exchange(unanswered_since_, {}).value_or(now) > kProbeOverdue ? slow_answers_ + 1 : 0;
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
  mosquitto_subscribe_multiple(client_.get(), nullptr, static_cast<int>(names.size()), names.data(), 0,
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
  unanswered_since_.reset();
  // With a handler, the library formats a line for every message.
  mosquitto_log_callback_set(client_.get(), nullptr);
  if (options_.on_subscribed) options_.on_subscribed();
}

void Connection::check(int result) const {
  if (!refusal_.empty()) throw Error("{}", refusal_);
  if (result != MOSQ_ERR_SUCCESS) throw Error("{}", detail_.empty() ? mosquitto_strerror(result) : detail_);
}

int Connection::exchange() {
  // With TLS, the library takes a refused connection for one that is still being made.
  pollfd state{descriptor()};
  const bool is_refused = !is_up_ && poll(&state, 1, 0) > 0;
  messages_ = 0;
  // The library reads one packet at a time, and doesn't say whether there was one.
  for (int reads = 0; reads <= messages_ && reads < kMessagesInABatch; ++reads)
    check(mosquitto_loop_read(client_.get(), 1));
  if (wants_to_write()) check(mosquitto_loop_write(client_.get(), 1));
  check(mosquitto_loop_misc(client_.get()));
  if (is_refused) throw Error("it refused the connection");
  if (unanswered_since_ && BootClock::now() - *unanswered_since_ > kPatience)
    throw Error("it does not answer");
  return messages_;
}

bool Connection::is_keeping_up(Instant now) const {
  return is_up_ && !wants_to_write() && now - unanswered_since_.value_or(now) < kProbeOverdue;
}

int Connection::publish_sample(const std::string& topic, ByteView message) {
  mosquitto_property* expiry = nullptr;
  check(mosquitto_property_add_int32(&expiry, MQTT_PROP_MESSAGE_EXPIRY_INTERVAL, kSampleExpiresS));
  int id = 0;
  const int result = mosquitto_publish_v5(client_.get(), &id, topic.c_str(), static_cast<int>(message.size()),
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
    result = mosquitto_publish(client_.get(), nullptr, topic.c_str(), static_cast<int>(message.size()),
                               message.data(), 0, false);
  if (result != MOSQ_ERR_OVERSIZE_PACKET) {
    check(result);
  } else if (options_.on_refused) {
    options_.on_refused(topic, fmt::format("{} bytes are over its limit", message.size()));
  }
  if (unanswered_since_ || now < probe_at_) return;
  check(mosquitto_unsubscribe(client_.get(), nullptr, kProbeTopic));
  unanswered_since_ = now;
  probe_at_ = now + kProbeEvery;
}

}  // namespace harborline::mqtt
