#include "gateway/gateway.h"

#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <csignal>
#include <nlohmann/json.hpp>

#include "gateway/config.h"
#include "gateway/pages.h"
#include "gateway/worker.h"
#include "http/get.h"
#include "mqtt/session.h"
#include "node/background_log.h"

namespace harborline::gateway {
namespace {

constexpr timespec kLookAtFilesEvery{0, 250'000'000};
constexpr Duration kStuckAfter = 5s;
constexpr Duration kLacksScenesAfter = 2s;  // Longer than a failover.

class WatchedFile {
 public:
  explicit WatchedFile(std::filesystem::path path) : path_(std::move(path)) {}

  // Calls `read` if the file is there, and is not as it was at the last call. Keeps what that throws.
  void if_changed(const auto& read) {
    struct stat now {};
    if (stat(path_.c_str(), &now) != 0) return;
    const Version version{now.st_ino, now.st_size, now.st_ctim.tv_sec, now.st_ctim.tv_nsec};
    if (std::exchange(version_, version) == version) return;
    std::string fault;
    try {
      read(path_);
    } catch (const Error& error) {
      fault = error.what();
    }
    const std::lock_guard lock(mutex_);
    fault_ = fault;
  }
  // From any thread.
  std::string fault() const {
    const std::lock_guard lock(mutex_);
    return fault_;
  }

 private:
  using Version = std::tuple<ino_t, off_t, time_t, long>;

  std::filesystem::path path_;
  Version version_;
  mutable std::mutex mutex_;
  std::string fault_;
};

// The threads that run on one version of the key's file.
class Gateway {
 public:
  Gateway(const Config& config, roster::GatewayKey key)
      : config_(config),
        key_(std::move(key)),
        key_file_(config.key),
        bindings_file_(config.bindings()),
        sorter_(key_, !config.roots.empty()),
        riders_(key_.members.size()),
        scenes_(config.scenes, key_, riders_) {
    read_bindings();
    if (!bindings_file_.fault().empty()) throw Error("{}", bindings_file_.fault());
    const std::size_t most_unbound = (config.unbound_senders + config.threads - 1) / config.threads;
    for (std::size_t index = 0; index < config.threads; ++index)
      workers_.emplace_back(key_, geonet::Verifier(config.roots, config.authorities), most_unbound, losses_,
                            riders_);
    open_inputs();
    for (Worker& worker : workers_)
      threads_.emplace_back([this, &worker](const std::stop_token& stop) { worker.run(stop, ports_); });
    server_.emplace(http::Options{config.metrics.host, config.metrics.port},
                    [this](const http::Request& request) { return page_of(request.path, snapshot()); });
    spdlog::info("speaking for {} vehicles on {} threads, with metrics at {}", key_.members.size(),
                 config.threads, config.metrics.text());
  }

  // Returns a newer key, or nothing once one of the signals has come.
  std::optional<roster::GatewayKey> run(const sigset_t& signals) {
    std::optional<roster::GatewayKey> newer;
    while (!newer && sigtimedwait(&signals, nullptr, &kLookAtFilesEvery) < 0) {
      const std::string old_fault = file_fault();
      key_file_.if_changed([&](const std::filesystem::path& path) {
        if (roster::GatewayKey key = roster::read_gateway_key(path); encode(key) != encode(key_))
          newer = std::move(key);
      });
      if (!newer) read_bindings();
      note_scenes();
      scenes_.set_clock_offset(snapshot().tally.clock_offset);
      if (const std::string fault = file_fault(); !fault.empty() && fault != old_fault)
        spdlog::error("{}. The last good file stays in use", fault);
    }
    return newer;
  }

 private:
  void read_bindings() {
    bindings_file_.if_changed([&](const std::filesystem::path& path) {
      const auto bindings = std::make_shared<const roster::Bindings>(path, key_);
      if (bindings->serial() < sorter_.bindings()->serial())
        throw Error("{}: it is older than the bindings in use", path.string());
      if (bindings->size() > 0 && config_.roots.empty())
        throw Error("{}: pseudonyms are bound, and no roots are given to check them by", path.string());
      sorter_.replace(bindings);
      spdlog::info("read {} bindings", bindings->size());
    });
  }

  void note_scenes() {
    const std::uint64_t count = scenes_.counters().scenes;
    if (std::exchange(scene_count_, count) != count) last_scene_ = BootClock::now();
  }

  std::string file_fault() const {
    return key_file_.fault().empty() ? bindings_file_.fault() : key_file_.fault();
  }

  void open_inputs() {
    const auto wake = [this] { std::ranges::for_each(workers_, &Worker::wake); };
    for (const UdpInput& input : config_.udp)
      ports_.emplace_back(
          input, losses_,
          [this, pulse = Pulse()](const Endpoint& from, ByteView message) mutable {
            take(message, from, pulse);
          },
          wake);
    for (const MqttInput& input : config_.mqtt) {
      sessions_.emplace_back(
          input.broker,
          mqtt::SessionOptions{.topics = input.topics,
                               .on_message =
                                   [this, pulse = Pulse()](std::string_view topic, ByteView message) mutable {
                                     take(message, std::string(topic), pulse);
                                   },
                               .on_lull = wake,
                               .on_subscribed = [this] { losses_.note(BootClock::now()); }});
    }
  }

  void take(ByteView message, Origin origin, Pulse& pulse) {
    Parcel parcel = sorter_.sort(message, std::move(origin), read_clocks());
    if (parcel.sender.is_bound() && pulse.follows_silence(parcel.sender.number, parcel.arrived))
      losses_.note(parcel.arrived);
    Worker& worker = workers_[parcel.sender.number % workers_.size()];
    worker.add(std::move(parcel));
  }

  Snapshot snapshot() const {
    const Instant now = BootClock::now();
    Snapshot snapshot{.name = key_.name,
                      .vehicles = key_.members.size(),
                      .bindings = sorter_.bindings()->size(),
                      .lacks_scenes = !config_.scenes.empty() && now - last_scene_.load() > kLacksScenesAfter,
                      .file_fault = file_fault(),
                      .scenes = &scenes_.counters()};
    for (const Worker& worker : workers_) {
      snapshot.tally.add(worker.tally());
      snapshot.is_stuck |= now - worker.last_turn() > kStuckAfter;
      snapshot.is_warming_up |= worker.is_warming_up(now);
    }
    for (const UdpIntake& port : ports_) snapshot.receive_drops += port.dropped();
    for (std::size_t index = 0; index < sessions_.size(); ++index)
      snapshot.brokers.push_back(
          {config_.mqtt[index].broker.address.text(), sessions_[index].is_connected()});
    for (const std::string& address : scenes_.lost_brokers()) snapshot.brokers.push_back({address, false});
    return snapshot;
  }

  const Config& config_;
  roster::GatewayKey key_;
  WatchedFile key_file_, bindings_file_;
  Sorter sorter_;
  Losses losses_{key_.members.size(), BootClock::now()};
  broadcast::Riders riders_;
  broadcast::Service scenes_;
  std::uint64_t scene_count_ = 0;
  std::atomic<Instant> last_scene_ = BootClock::now();
  std::deque<Worker> workers_;
  std::deque<UdpIntake> ports_;
  std::deque<mqtt::Session> sessions_;
  std::vector<std::jthread> threads_;
  std::optional<http::Server> server_;
};

}  // namespace

void run_gateway(const std::filesystem::path& config_file) {
  const Config config = read_config(config_file);
  std::optional<roster::GatewayKey> key = roster::read_gateway_key(config.key);
  // Before any thread starts, so that none takes them.
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  const node::BackgroundLog log(key->name);
  while (key) key = Gateway(config, std::move(*key)).run(signals);
  spdlog::info("stopped");
}

std::string ask_status(const std::filesystem::path& config_file, bool as_json) {
  const HostPort address = read_config(config_file).metrics;
  try {
    const std::string page = http::get(address.host, address.port, "/status");
    return as_json ? page : status_text(nlohmann::json::parse(page));
  } catch (const std::exception& fault) {
    throw Error("no gateway answers at {}: {}", address.text(), fault.what());
  }
}

}  // namespace harborline::gateway
