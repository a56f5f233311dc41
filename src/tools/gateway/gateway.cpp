#include "gateway/gateway.h"

#include <spdlog/spdlog.h>

#include <csignal>
#include <nlohmann/json.hpp>
#include <shared_mutex>

#include "base/one_instant.h"
#include "gateway/config.h"
#include "gateway/key_files.h"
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

// Several of an idle gateway's requests.
constexpr Duration kClusterIsLostAfter = 10s;

// All that rests on one version of the key's file. Making it throws Error if that can't be used.
struct Term {
  Term(const Config& config, KeyFiles::Contents files, broadcast::NodeBook& nodes)
      : key(std::move(files.key)),
        sorter(key, !config.roots.empty()),
        riders(key.members.size()),
        scenes(config.scenes, key, riders, nodes) {
    if (files.bindings) sorter.replace(std::move(files.bindings));
    for (const roster::Member& member : key.members) shards.push_back(raw(member.id()) % config.threads);
  }

  roster::GatewayKey key;
  Sorter sorter;
  broadcast::Riders riders;
  broadcast::Service scenes;
  std::vector<std::size_t> shards;  // Of each member. No change of the list moves one.
};

class Gateway {
 public:
  Gateway(const Config& config, KeyFiles::Contents files)
      : config_(config),
        commons_(files.key.members.size(), config.unbound_senders, BootClock::now()),
        term_(std::make_unique<Term>(config, std::move(files), commons_.nodes)) {
    for (std::size_t index = 0; index < config.threads; ++index)
      workers_.emplace_back(term_->key, geonet::Verifier(config.roots, config.authorities), commons_,
                            term_->riders);
    open_inputs();
    start_threads();
    server_.emplace(http::Options{config.metrics.host, config.metrics.port},
                    [this](const http::Request& request) {
                      const std::shared_lock lock(mutex_);
                      return page_of(request.path, snapshot());
                    });
  }

  // Until one of the signals comes.
  void run(KeyFiles& files, const sigset_t& signals) {
    while (sigtimedwait(&signals, nullptr, &kLookAtFilesEvery) < 0) {
      if (files.have_changed()) reread(files);
      note_scenes();
      term_->scenes.set_clock_offset(snapshot().tally.clock_offset);
    }
  }

 private:
  void start_threads() {
    for (Worker& worker : workers_)
      threads_.emplace_back([this, &worker](const std::stop_token& stop) { worker.run(stop, ports_); });
    spdlog::info("speaking for {} vehicles on {} threads, with metrics at {}", term_->key.members.size(),
                 config_.threads, config_.metrics.text());
  }

  void reread(KeyFiles& files) {
    std::string fault;
    try {
      take_up(files.read());
      spdlog::info("read {} bindings", term_->sorter.bindings()->size());
    } catch (const Error& error) {
      fault = error.what();
      spdlog::error("{}. The last good files stay in use", fault);
    }
    const std::lock_guard lock(mutex_);
    file_fault_ = fault;
  }

  void take_up(KeyFiles::Contents files) {
    const auto in_use = term_->sorter.bindings();
    if (!files.bindings && in_use->size() > 0) throw Error("{}: it is missing", config_.bindings().string());
    if (files.bindings && files.key.key == term_->key.key && files.bindings->serial() < in_use->serial())
      throw Error("{}: it is older than the bindings in use", config_.bindings().string());
    if (encode(files.key) == encode(term_->key)) {
      if (files.bindings) term_->sorter.replace(std::move(files.bindings));
      return;
    }
    auto term = std::make_unique<Term>(config_, std::move(files), commons_.nodes);
    // The inputs stay open, so messages only wait.
    threads_.clear();
    const std::lock_guard lock(mutex_);
    for (Worker& worker : workers_) worker.change_key(term->key, term->riders);
    commons_.losses.renumber(term->key.members.size());
    term_.swap(term);
    start_threads();
  }

  void note_scenes() {
    const std::uint64_t count = term_->scenes.counters().scenes;
    if (std::exchange(scene_count_, count) != count) last_scene_ = BootClock::now();
  }

  void open_inputs() {
    const auto wake = [this] { std::ranges::for_each(workers_, &Worker::wake); };
    const auto on_loss = [this](std::size_t index) {
      commons_.losses.note_on_input(index, BootClock::now());
    };
    for (const UdpInput& input : config_.udp) {
      const std::size_t index = ports_.size();
      const auto on_message = [this, index, pulse = Pulse()](const Endpoint& from, ByteView message) mutable {
        take(message, from, index, pulse);
      };
      const auto on_drop = [=, this] {
        on_loss(index);
        commons_.losses.note_drop(BootClock::now());
      };
      ports_.emplace_back(input, on_drop, on_message, wake);
    }
    for (const MqttInput& input : config_.mqtt) {
      const std::size_t index = ports_.size() + sessions_.size();
      const auto on_message = [this, index, pulse = Pulse()](std::string_view topic,
                                                             ByteView message) mutable {
        const std::shared_lock lock(mutex_);
        take(message, std::string(topic), index, pulse);
      };
      sessions_.emplace_back(input.broker,
                             mqtt::SessionOptions{.topics = input.topics,
                                                  .on_message = on_message,
                                                  .on_lull = wake,
                                                  .on_subscribed = std::bind_front(on_loss, index)});
    }
  }

  void take(ByteView message, Origin origin, std::size_t input, Pulse& pulse) {
    Parcel parcel = term_->sorter.sort(message, std::move(origin), read_one_instant());
    parcel.input = input;
    if (parcel.sender.is_bound() && pulse.follows_silence(parcel.sender.number, parcel.arrived))
      commons_.losses.note_on_input(input, parcel.arrived);
    const std::uint64_t number = parcel.sender.number;
    Worker& worker = workers_[parcel.sender.is_bound() ? term_->shards[number] : number % workers_.size()];
    worker.add(std::move(parcel));
  }

  Snapshot snapshot() const {
    const Instant now = BootClock::now();
    Snapshot snapshot{.name = term_->key.name,
                      .vehicles = term_->key.members.size(),
                      .bindings = term_->sorter.bindings()->size(),
                      .has_lost_cluster = now - commons_.nodes.heard() > kClusterIsLostAfter,
                      .lacks_scenes = !config_.scenes.empty() && now - last_scene_.load() > kLacksScenesAfter,
                      .file_fault = file_fault_,
                      .scenes = &term_->scenes.counters()};
    for (const Worker& worker : workers_) {
      snapshot.tally.add(worker.tally());
      snapshot.is_stuck |= now - worker.last_turn() > kStuckAfter;
      snapshot.is_warming_up |= worker.is_warming_up(now);
    }
    for (const UdpIntake& port : ports_) snapshot.receive_drops += port.dropped();
    snapshot.broker_troubles = term_->scenes.troubles();
    for (const mqtt::Session& session : sessions_) {
      if (const auto trouble = session.trouble()) snapshot.broker_troubles.push_back(*trouble);
    }
    return snapshot;
  }

  const Config& config_;
  Commons commons_;
  // Guards the next two, which only the main thread changes. Workers need none, since they are stopped for a
  // new term.
  std::shared_mutex mutex_;
  std::unique_ptr<Term> term_;
  std::string file_fault_;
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
  KeyFiles files(config);
  KeyFiles::Contents first = files.read();
  // Before any thread starts, so that none takes them.
  sigset_t signals;
  sigemptyset(&signals);
  for (const int signal : {SIGTERM, SIGINT}) sigaddset(&signals, signal);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  std::signal(SIGPIPE, SIG_IGN);
  const node::BackgroundLog log(first.key.name);
  Gateway(config, std::move(first)).run(files, signals);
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
