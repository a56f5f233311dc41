#include "http/get.h"

#include <boost/beast/core/flat_buffer.hpp>
#include <boost/beast/core/tcp_stream.hpp>
#include <boost/beast/http.hpp>

#include "base/error.h"
#include "base/time.h"

namespace harborline::http {

std::string get(const std::string& host, std::uint16_t port, const std::string& path) try {
  namespace beast = boost::beast;
  boost::asio::io_context io;
  beast::tcp_stream stream(io);
  // Only an asynchronous call can time out.
  stream.expires_after(5s);
  const auto check = [](beast::error_code fault, const auto& /*result*/) {
    if (fault) throw beast::system_error(fault);
  };
  const auto finish = [&] {
    io.run();
    io.restart();
  };
  stream.async_connect(boost::asio::ip::tcp::resolver(io).resolve(host, std::to_string(port)), check);
  finish();
  beast::http::write(stream, beast::http::request<beast::http::empty_body>(beast::http::verb::get, path, 10));
  beast::flat_buffer buffer;
  beast::http::response_parser<beast::http::string_body> parser;
  parser.body_limit(256 << 20);
  beast::http::async_read(stream, buffer, parser, check);
  finish();
  if (parser.get().result_int() != 200) throw Error("it gave status {}", parser.get().result_int());
  return parser.release().body();
} catch (const boost::system::system_error& fault) {
  throw Error("{}", fault.code().message());
}

}  // namespace harborline::http
