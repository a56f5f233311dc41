#include <openssl/http.h>

#include <boost/asio/ssl.hpp>
#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "base/error.h"
#include "base/time.h"
#include "events/receiver.h"
#include "mqtt/broker.h"

namespace harborline::events {
namespace {

namespace asio = boost::asio;
namespace beast = boost::beast;

// For a connection, an event and its answer.
constexpr Duration kPatience = 10s;

struct Address {
  bool uses_tls = false;
  std::string authority;  // As the URL has it.
  std::string host;       // Without brackets.
  std::string port;
  std::string target;
};

bool is_one_word(std::string_view text) {
  return !text.empty() &&
         std::ranges::all_of(text, [](char letter) { return letter > ' ' && letter <= '~'; });
}

Address address_in(const std::string& url) {
  int uses_tls = 0;
  std::array<char*, 5> parts{};
  auto& [user, host, port, path, query] = parts;
  const bool is_sound =
      is_one_word(url) && (url.starts_with("http://") || url.starts_with("https://")) &&
      OSSL_HTTP_parse_url(url.c_str(), &uses_tls, &user, &host, &port, nullptr, &path, &query, nullptr) == 1;
  const auto take = [](char* part) {
    std::string text = part == nullptr ? "" : part;
    OPENSSL_free(part);
    return text;
  };
  const std::string login = take(user);
  const std::string name = take(host);
  const std::string asked = take(query);
  Address address{uses_tls != 0, name, name.starts_with('[') ? name.substr(1, name.size() - 2) : name,
                  take(port), take(path) + (asked.empty() ? "" : '?' + asked)};
  if (!is_sound || name.empty())
    throw Error("--webhook takes a URL such as https://example.org/hook, with no spaces");
  if (!login.empty()) throw Error("--webhook takes no name or password in its URL. Use --token-file");
  if (address.port != (address.uses_tls ? "443" : "80")) address.authority += ':' + address.port;
  return address;
}

// Returns the status of the final answer. Each event has a connection of its own.
unsigned post(const Address& address, const beast::http::request<beast::http::string_body>& request,
              asio::ssl::context& trust) {
  asio::io_context io;
  asio::ssl::stream<beast::tcp_stream> secure(io, trust);
  beast::tcp_stream& plain = secure.next_layer();
  // Only an asynchronous call can time out.
  plain.expires_after(kPatience);
  const auto check = [](beast::error_code fault, const auto&...) {
    if (fault) throw beast::system_error(fault);
  };
  const auto finish = [&] {
    io.run();
    io.restart();
  };
  plain.async_connect(asio::ip::tcp::resolver(io).resolve(address.host, address.port), check);
  finish();
  const auto exchange = [&](auto& stream) {
    beast::http::async_write(stream, request, check);
    finish();
    beast::flat_buffer buffer;
    // Any number of interim answers may come first, until the stream expires. After 101, no HTTP follows.
    while (true) {
      beast::http::response_parser<beast::http::empty_body> answer;
      beast::http::async_read_header(stream, buffer, answer, check);
      finish();
      if (const unsigned status = answer.get().result_int(); status / 100 != 1 || status == 101)
        return status;
    }
  };
  if (!address.uses_tls) return exchange(plain);
  SSL_set_tlsext_host_name(secure.native_handle(), address.host.c_str());
  SSL_set1_host(secure.native_handle(), address.host.c_str());
  secure.async_handshake(asio::ssl::stream_base::client, check);
  finish();
  return exchange(secure);
}

}  // namespace

Receiver webhook(const std::string& url, const std::filesystem::path& token_file) {
  const Address address = address_in(url);
  beast::http::request<beast::http::string_body> request(beast::http::verb::post, address.target, 11);
  request.set(beast::http::field::host, address.authority);
  request.set(beast::http::field::content_type, "application/json");
  request.keep_alive(false);
  if (!token_file.empty()) {
    const std::string token = mqtt::first_line_of(token_file);
    if (!is_one_word(token))
      throw Error("{}: its first line must be the token, in ASCII with no spaces", token_file.string());
    request.set(beast::http::field::authorization, "Bearer " + token);
  }
  auto trust = std::make_shared<asio::ssl::context>(asio::ssl::context::tls_client);
  trust->set_default_verify_paths();
  trust->set_verify_mode(asio::ssl::verify_peer);
  Send send = [=](const std::string& body) mutable {
    request.body() = body;
    request.prepare_payload();
    try {
      if (const unsigned status = post(address, request, *trust); status / 100 != 2)
        throw Error("{}: it gave status {}", address.authority, status);
    } catch (const boost::system::system_error& fault) {
      throw Error("{}: {}", address.authority, fault.code().message());
    }
  };
  return [send] { return send; };
}

}  // namespace harborline::events
