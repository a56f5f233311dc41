#include "stations/transmitter.h"

#include <asio/ip/udp.hpp>
#include <asio/steady_timer.hpp>
#include <asio/thread_pool.hpp>
#include <mutex>
#include <thread>

#include "base/error.h"
#include "mqtt/session.h"

namespace harborline::stations {
namespace {

constexpr Duration kConnectsWithin = 5s;

}  // namespace

struct Transmitter::State {
  State(const Speakers& all, std::size_t threads) : speakers(all), pool(threads) {}

  void send(const RecordedReport& recorded, Duration elapsed, Instant due) try {
    client::FleetCounters sent{.reports = 1};
    for (const Bytes& message : speakers.messages_of(recorded, elapsed)) {
      for (asio::ip::udp::socket& socket : sockets) {
        asio::error_code lost;  // As on the air.
        socket.send(asio::buffer(message), 0, lost);
      }
      for (mqtt::Session& session : sessions)
        session.publish(topic_of(recorded.vehicle), message, due + kDeadline);
      ++sent.datagrams_sent;
      sent.bytes_sent += message.size();
    }
    sent.latest_send = read_clocks().mono - due;
    sent.late_sends = sent.latest_send > client::FleetCounters::kLateSend ? 1 : 0;
    const std::lock_guard lock(mutex);
    counters += sent;
  } catch (const Error& error) {
    const std::lock_guard lock(mutex);
    fault = fmt::format("a report of {} could not be sent: {}", recorded.vehicle, error.what());
  }

  const Speakers& speakers;
  asio::thread_pool pool;
  std::vector<asio::ip::udp::socket> sockets;
  std::deque<mqtt::Session> sessions;
  std::mutex mutex;
  client::FleetCounters counters;
  std::string fault;
};

Transmitter::Transmitter(const Speakers& speakers, const Destinations& destinations, std::size_t threads)
    : state_(std::make_unique<State>(speakers, threads)) {
  asio::ip::udp::resolver resolver(state_->pool);
  for (const HostPort& to : destinations.udp)
    state_->sockets.emplace_back(state_->pool)
        .connect(*resolver.resolve(to.host, std::to_string(to.port)).begin());
  for (const HostPort& broker : destinations.brokers) {
    const mqtt::Session& session =
        state_->sessions.emplace_back(mqtt::Broker{broker}, mqtt::SessionOptions{});
    for (const Instant deadline = read_clocks().mono + kConnectsWithin; !session.is_connected();
         std::this_thread::sleep_for(10ms)) {
      if (read_clocks().mono > deadline) throw Error("the broker {} does not answer", broker.text());
    }
  }
}

Transmitter::~Transmitter() {
  state_->pool.stop();
  state_->pool.join();
}

void Transmitter::submit(RecordedReport recorded, Duration elapsed, Instant due) {
  const auto timer = std::make_shared<asio::steady_timer>(state_->pool, due - read_clocks().mono);
  timer->async_wait([&state = *state_, timer, recorded = std::move(recorded), elapsed,
                     due](const asio::error_code&) { state.send(recorded, elapsed, due); });
}

client::FleetCounters Transmitter::finish() {
  state_->pool.join();
  if (!state_->fault.empty()) throw Error("{}", state_->fault);
  for (const mqtt::Session& session : state_->sessions) {
    if (session.dropped() > 0)
      fmt::print(stderr, "{} messages were dropped, since a broker did not keep up.\n", session.dropped());
  }
  return state_->counters;
}

}  // namespace harborline::stations
