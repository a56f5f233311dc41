#include "mqtt/dial.h"

#include <mqtt_protocol.h>
#include <netdb.h>
#include <openssl/ssl.h>
#include <openssl/x509v3.h>

#include <array>
#include <future>
#include <thread>

namespace harborline::mqtt {
namespace {

constexpr int kKeepAliveS = 5;  // The library's least.
constexpr Duration kLookForAStopEvery = 20ms;

const char* or_null(const std::string& text) { return text.empty() ? nullptr : text.c_str(); }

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

// The library dials only a name's first address, and checks the certificate against whatever it dials. So for
// any other address, OpenSSL is given the name instead.
void check_name_apart(Client& client) {
  const std::unique_ptr<SSL_CTX, decltype(&SSL_CTX_free)> context(SSL_CTX_new(TLS_client_method()),
                                                                  SSL_CTX_free);
  X509_VERIFY_PARAM* const checks = context ? SSL_CTX_get0_param(context.get()) : nullptr;
  if (checks == nullptr || X509_VERIFY_PARAM_set1_host(checks, client.host.c_str(), 0) != 1)
    throw Error("can't set up TLS");
  X509_VERIFY_PARAM_set_hostflags(checks, X509_CHECK_FLAG_NO_PARTIAL_WILDCARDS);
  SSL_CTX_set_app_data(context.get(), client.host.data());
  SSL_CTX_set_info_callback(context.get(), [](const SSL* link, int event, int) {
    if (event == SSL_CB_HANDSHAKE_START)
      SSL_set_tlsext_host_name(const_cast<SSL*>(link), SSL_CTX_get_app_data(SSL_get_SSL_CTX(link)));
  });
  client.check(mosquitto_void_option(client.handle.get(), MOSQ_OPT_SSL_CTX, context.get()));
  client.check(mosquitto_int_option(client.handle.get(), MOSQ_OPT_SSL_CTX_WITH_DEFAULTS, 1));
  client.check(mosquitto_tls_insecure_set(client.handle.get(), true));
}

void secure(const Client& client, const Broker& broker) {
  constexpr const char* kSystemAuthorities = "/etc/ssl/certs";
  const auto no_passphrase = [](char*, int, int, void*) { return 0; };
  client.check(mosquitto_tls_set(client.handle.get(), or_null(broker.ca_file.native()),
                                 broker.ca_file.empty() ? kSystemAuthorities : nullptr,
                                 or_null(broker.certificate_file.native()), or_null(broker.key_file.native()),
                                 no_passphrase));
}

std::unique_ptr<Client> connected(const Broker& broker, const std::string& client_id, std::size_t turn) {
  auto client = std::make_unique<Client>(broker.address.host);
  client->handle.reset(mosquitto_new(client_id.c_str(), true, client.get()));
  mosquitto* const handle = client->handle.get();
  if (handle == nullptr) client->check(MOSQ_ERR_ERRNO);
  mosquitto_log_callback_set(handle, [](mosquitto*, void* self, int level, const char* line) {
    std::string& detail = static_cast<Client*>(self)->detail;
    if (level == MOSQ_LOG_ERR && detail.empty()) detail = line;
  });
  client->check(mosquitto_int_option(handle, MOSQ_OPT_PROTOCOL_VERSION, MQTT_PROTOCOL_V5));
  client->check(mosquitto_int_option(handle, MOSQ_OPT_TCP_NODELAY, 1));
  client->check(mosquitto_username_pw_set(handle, or_null(broker.username), or_null(broker.password)));
  const std::vector<std::string> hosts = numeric_hosts_of(client->host);
  turn %= hosts.size();
  if (broker.uses_tls) secure(*client, broker);
  if (broker.uses_tls && turn > 0) check_name_apart(*client);
  const std::string& host = broker.uses_tls && turn == 0 ? client->host : hosts[turn];
  client->check(mosquitto_connect(handle, host.c_str(), broker.address.port, kKeepAliveS));
  return client;
}

}  // namespace

void Client::check(int result) const {
  if (result != MOSQ_ERR_SUCCESS) throw Error("{}", detail.empty() ? mosquitto_strerror(result) : detail);
}

// A client with a loop of its own must connect by the library's blocking call, which waits two minutes for a
// silent address. So that call has a thread, which owns all that it uses and can be left to end by itself.
std::unique_ptr<Client> dial(const Broker& broker, const std::string& client_id, std::size_t turn,
                             const std::stop_token& stop) {
  std::packaged_task attempt([=] { return connected(broker, client_id, turn); });
  auto result = attempt.get_future();
  std::thread(std::move(attempt)).detach();
  const Instant deadline = BootClock::now() + kPatience;
  while (result.wait_for(kLookForAStopEvery) != std::future_status::ready) {
    if (stop.stop_requested() || BootClock::now() > deadline) throw Error("it does not answer");
  }
  return result.get();
}

}  // namespace harborline::mqtt
