#include "http/server.h"

#include <gmock/gmock.h>

#include <asio/connect.hpp>
#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/read.hpp>
#include <asio/write.hpp>
#include <atomic>

#include "base/error.h"

namespace harborline::http {
namespace {

using testing::EndsWith;
using testing::HasSubstr;
using testing::StartsWith;

class HttpServer : public testing::Test {
 protected:
  asio::ip::tcp::socket connect() {
    asio::ip::tcp::socket socket(io_);
    socket.connect({asio::ip::address_v4::loopback(), server_.port()});
    return socket;
  }

  // All that comes back until the server closes.
  static std::string exchange(asio::ip::tcp::socket socket, const std::string& text) {
    asio::error_code ended;
    asio::write(socket, asio::buffer(text), ended);
    std::string reply;
    asio::read(socket, asio::dynamic_buffer(reply), ended);
    return reply;
  }

  Response echo(const Request& request) {
    ++handled_;
    if (request.path == "/fail") throw Error("no luck");
    const auto word = request.query.find("word");
    return {.body = fmt::format("{} {} {} {} {}", request.method, request.path,
                                word == request.query.end() ? "-" : word->second, request.authorization,
                                request.body)};
  }

  asio::io_context io_;
  std::atomic<int> handled_ = 0;
  Server server_{{.address = "127.0.0.1", .threads = 1, .max_body_bytes = 10},
                 [this](const Request& request) { return echo(request); }};
};

TEST_F(HttpServer, GivesTheHandlerEachRequestOfAConnectionDecoded) {
  const std::string reply =
      exchange(connect(),
               "GET /a?x&word=b%C3%BCs+1%26 HTTP/1.1\r\nAuthorization: k\r\n\r\n"
               "POST /b HTTP/1.1\r\nConnection: close\r\nContent-Length: 10\r\n\r\n0123456789");
  EXPECT_THAT(reply, HasSubstr("GET /a b\u00FCs 1& k "));
  EXPECT_THAT(reply, EndsWith("POST /b -  0123456789"));
}

TEST_F(HttpServer, RefusesABodyOverTheLimitHoweverItIsFramed) {
  for (const char* rest : {"Content-Length: 11\r\n\r\n0123456789a", "Content-Length: 300000000\r\n\r\n",
                           "Transfer-Encoding: chunked\r\n\r\n6\r\n012345\r\n6\r\n012345\r\n0\r\n\r\n",
                           "Transfer-Encoding: chunked\r\n\r\n11E1A300\r\n"}) {
    EXPECT_THAT(exchange(connect(), std::string("POST / HTTP/1.1\r\n") + rest), StartsWith("HTTP/1.1 413"))
        << rest;
  }
  EXPECT_EQ(handled_, 0);
}

TEST_F(HttpServer, DropsAHeadOrAChunksLineThatNeverEnds) {
  const std::string endless(1 << 20, 'a');
  EXPECT_EQ(exchange(connect(), "GET /" + endless), "");
  EXPECT_EQ(exchange(connect(), "POST / HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n1;" + endless), "");
}

TEST_F(HttpServer, AnswersPastAnyNumberOfIdleConnectionsAndClosesTheOldest) {
  std::vector<asio::ip::tcp::socket> idle;
  while (idle.size() < 2 * Server::kMaxConnections) idle.push_back(connect());
  EXPECT_THAT(exchange(connect(), "GET / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 200"));
  EXPECT_EQ(exchange(std::move(idle.front()), "GET / HTTP/1.0\r\n\r\n"), "");
  EXPECT_THAT(exchange(std::move(idle.back()), "GET / HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 200"));
}

TEST_F(HttpServer, AnswersAHeadWithNoBodyAndAFailureWith500) {
  EXPECT_THAT(exchange(connect(), "HEAD / HTTP/1.0\r\n\r\n"), EndsWith("\r\n\r\n"));
  EXPECT_THAT(exchange(connect(), "GET /fail HTTP/1.0\r\n\r\n"), StartsWith("HTTP/1.0 500"));
}

TEST_F(HttpServer, SharesItsPortWithNoOther) {
  EXPECT_THROW(Server({"127.0.0.1", server_.port()}, {}), Error);
}

}  // namespace
}  // namespace harborline::http
