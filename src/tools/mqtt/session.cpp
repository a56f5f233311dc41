#include "mqtt/session.h"

#include <spdlog/spdlog.h>

#include <atomic>
#include <mutex>
#include <random>
#include <thread>
#include <utility>

#include "base/bell.h"
#include "mqtt/connection.h"

namespace harborline::mqtt {
namespace {

// The wait doubles from the first to the last. Shorter ends a broker's outage sooner, and pesters it more.
constexpr Duration kFirstRetry = 50ms;
constexpr Duration kLastRetry = 800ms;
// Waking costs more than a message does, so a busy session wakes this seldom. It adds to their latency.
constexpr Duration kShortestTurn = 500us;
constexpr Duration kLongestSleep = 100ms;
// Several times a large city's scenes for 100 ms.
constexpr std::size_t kMaxWaitingBytes = 64 << 20;

struct Outgoing {
  std::string topic;
  Bytes message;
  Instant good_until;
};

}  // namespace

class Session::Loop {
 public:
  Loop(Broker broker, SessionOptions options)
      : broker_(std::move(broker)),
        options_(std::move(options)),
        thread_([this](const std::stop_token& stop) { run(stop); }) {}

  void add(Outgoing outgoing) {
    const std::lock_guard lock(mutex_);
    if (!is_connected || waiting_bytes_ > kMaxWaitingBytes) {
      ++dropped;
      return;
    }
    if (waiting_.empty()) bell_.ring();
    waiting_bytes_ += sizeof outgoing + outgoing.topic.size() + outgoing.message.size();
    waiting_.push_back(std::move(outgoing));
  }

  std::string address() const { return broker_.address.text(); }

  std::atomic<bool> is_connected = false, has_ended = false, is_slow = false;
  std::atomic<std::uint64_t> published = 0, dropped = 0;

 private:
  void run(const std::stop_token& stop) {
    const std::stop_callback wake(stop, [this] { bell_.ring(); });
    std::string last_fault;
    for (Duration retry = kFirstRetry; !stop.stop_requested(); retry = std::min(2 * retry, kLastRetry)) {
      try {
        serve(stop);
      } catch (const Error& fault) {
        const bool was_connected = is_connected.exchange(false);
        if (was_connected) retry = kFirstRetry;
        // An address that has worked is tried again first.
        if (!was_connected) ++turn_;
        if (stop.stop_requested()) break;
        if (std::exchange(last_fault, fault.what()) != fault.what() || was_connected)
          spdlog::warn("the broker {}: {}", broker_.address.text(), fault.what());
      }
      dropped += take_waiting().size();
      if (!options_.reconnects || stop.stop_requested()) break;
      bell_.await(retry);
    }
    has_ended = true;
  }

  void serve(const std::stop_token& stop) {
    Connection connection(dial(broker_, options_.client_id, turn_, stop), options_);
    while (!stop.stop_requested()) {
      bell_.await(kLongestSleep, connection.descriptor(),
                  connection.wants_to_write() ? POLLIN | POLLOUT : POLLIN);
      const Instant began = BootClock::now();
      if (connection.exchange() > 0 && options_.on_lull) options_.on_lull();
      if (connection.is_up() && !is_connected.exchange(true))
        spdlog::info("connected to the broker {}", broker_.address.text());
      send_waiting(connection);
      is_slow = connection.is_slow();
      std::this_thread::sleep_until(began + kShortestTurn);
    }
  }

  void send_waiting(Connection& connection) {
    for (const Outgoing& outgoing : take_waiting()) {
      const Instant now = BootClock::now();
      const bool may_leave = now <= outgoing.good_until && connection.is_keeping_up(now);
      if (may_leave) connection.publish(outgoing.topic, outgoing.message, now);
      ++(may_leave ? published : dropped);
    }
  }

  std::vector<Outgoing> take_waiting() {
    const std::lock_guard lock(mutex_);
    waiting_bytes_ = 0;
    return std::exchange(waiting_, {});
  }

  Broker broker_;
  SessionOptions options_;
  std::size_t turn_ = 0;
  Bell bell_;
  std::mutex mutex_;
  std::vector<Outgoing> waiting_;
  std::size_t waiting_bytes_ = 0;
  std::jthread thread_;
};

Session::Session(Broker broker, SessionOptions options) {
  static const int kStarted = mosquitto_lib_init();
  if (kStarted != MOSQ_ERR_SUCCESS) throw Error("libmosquitto could not start");
  if (options.client_id.empty()) {
    std::random_device source;
    options.client_id = broker.client_id(std::uniform_int_distribution<std::uint64_t>()(source));
  }
  loop_ = std::make_unique<Loop>(std::move(broker), std::move(options));
}

Session::~Session() = default;

void Session::publish(std::string topic, Bytes message, Instant good_until) {
  loop_->add({std::move(topic), std::move(message), good_until});
}

bool Session::is_connected() const { return loop_->is_connected; }
std::optional<std::string> Session::trouble() const {
  if (is_connected()) return std::nullopt;
  return fmt::format("The broker {} is not connected. The log says why.", loop_->address());
}
bool Session::is_slow() const { return loop_->is_slow; }
bool Session::has_ended() const { return loop_->has_ended; }
std::uint64_t Session::published() const { return loop_->published; }
std::uint64_t Session::dropped() const { return loop_->dropped; }

}  // namespace harborline::mqtt
