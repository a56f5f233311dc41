#include "node/node.h"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <asio/signal_set.hpp>

#include "base/contains.h"
#include "base/cores.h"
#include "base/replace_file.h"
#include "cluster/change.h"
#include "cluster/ending.h"
#include "cluster/fences.h"
#include "cluster/succession.h"
#include "cluster/warrant.h"
#include "link/host_lookups.h"
#include "node/background_log.h"
#include "node/keeper.h"
#include "node/lane.h"
#include "node/monitor.h"
#include "node/process_lock.h"
#include "node/revival.h"
#include "node/spare_memory.h"
#include "node/watchdog.h"
#include "region/neighbours.h"

namespace harborline::node {
namespace {

// Each lane costs wake-ups, links and syncs, so a node takes no more than its regions are likely to need.
// This many of the pilot's keep one lane half busy.
constexpr std::size_t kRegionsPerLane = 16;
// Traffic gathers in a few places, so a node that leads over one in this many of a city's regions takes two.
constexpr std::size_t kLargeShare = 6;

// A lone core also runs the network's code, and these vehicles' datagrams take a third of a small one. Fewer
// adds two hops to more vehicles' latency.
constexpr std::size_t kCrowdOnOneCore = 160;
// A link that is unused for one to two of these is closed. Less costs handshakes, and more costs memory.
constexpr Duration kIdleLinkInterval = 60s;
// Links take turns at it, or nodes that started together would close all of a city's in the same second.
constexpr int kIdleLinkTurns = 60;
constexpr Duration kResolveInterval = 5s;  // For names that have no address, and the next few of the rest.
// A node with no link to a member could miss a revocation, so it calls another node this often.
constexpr Duration kStayInTouchInterval = 1s;
// Nodes that may have missed a vouch are called this often. Two calls must fit in replica::kConsultFor.
constexpr Duration kFenceCallInterval = 200ms;
// No vouch and no growth takes less than this. Less makes more restarts wait for a call.
constexpr Duration kLongAway = 3s;
// The longest that a stopping node waits for others to take its regions.
constexpr Duration kHandoverTimeout = 2s;
// It then relays for this long, so that every vehicle is answered and steered to the new leader.
constexpr Duration kRelayAfterHandover = 300ms;
constexpr Duration kComplaintInterval = 60s;  // About one caller of another release.
constexpr Duration kSnapshotTimeout = 1s;

enum class Ending : std::uint8_t { kStopped, kDiskMended, kRevoked };

const cluster::Node& listing_of(const cluster::Cluster& cluster, const wire::SecretKey& key) {
  const cluster::Node* self = cluster.node_with(key.public_key());
  if (cluster.dismissals.contains(key.public_key()) ||
      (self == nullptr && contains(cluster.nodes, key.public_key(), &cluster::Node::key)))
    throw StaysDown("this node's key is revoked");
  if (self == nullptr) throw Error("this node's key is newer than the cluster file here");
  if (!self->is_resolved()) throw Error("this node's host name, {}, does not resolve", self->host);
  return *self;
}

asio::ip::address listening_address(const cluster::Node& self) {
  asio::ip::address own = link::address_of(self.endpoint);
  if (is_local(self)) return own;
  if (own.is_loopback())
    spdlog::warn("{} resolves to {} here, where vehicles can't reach it", self.host, own.to_string());
  return own.is_v4() ? asio::ip::address(asio::ip::address_v4::any()) : asio::ip::address_v6::any();
}

// Before the store is opened. Files' dates only decide a wait, so a wrong clock does no harm.
bool was_long_away(const std::filesystem::path& data) {
  std::error_code unreadable;
  const auto now = std::filesystem::file_time_type::clock::now();
  return std::ranges::none_of(std::filesystem::directory_iterator(data, unreadable), [&](const auto& entry) {
    const auto written = entry.last_write_time(unreadable);
    return written <= now && written > now - kLongAway;
  });
}

// A city draws each area when it is first asked for. At a millisecond or more each, that would hold up a
// region's first frames and every takeover.
std::jthread draw_areas(std::shared_ptr<const cluster::Cluster> cluster, NodeId self,
                        std::atomic<bool>& drawn) {
  return std::jthread([cluster = std::move(cluster), self, &drawn](const std::stop_token& stop) {
    const City& city = *cluster->city;
    for (const RegionId region : cluster->regions_of(self)) {
      if (stop.stop_requested()) return;
      city.tracked_area(region);
      for (const SegmentId segment : city.segments_of(region)) city.scene_area(segment);
      for (const RegionId neighbour : region::regions_around(city, region, kSceneMarginM))
        city.tracked_area(neighbour);
      city.regions_that_see_into(region, region::kExpectedRangeM);
      if (const float range_m = cluster->longest_range_m(); range_m > region::kExpectedRangeM)
        city.regions_that_see_into(region, range_m);
    }
    drawn = true;
  });
}

// One run of a node, from reading its disk. Its own thread takes signals, callers and cluster files.
class Node {
 public:
  Node(Keeper& keeper, cluster::NodeFolder folder, const Options& options)
      : keeper_(keeper),
        unsupervised_(options.unsupervised),
        crashes_(options.crashes),
        folder_(std::move(folder)),
        key_(folder_.key().secret),
        file_(keeper.newest()),
        self_(listing_of(*file_.cluster, key_)),
        was_long_away_(was_long_away(folder_.data_path())),
        disk_(std::in_place, folder_.data_path(), self_.key, file_.cluster->city.get()),
        row_file_(folder_.data_path(), self_.key),
        sessions_(io_, file_, session_handlers()) {
    listen(options.threads > 0 ? options.threads
                               : default_lanes(*file_.cluster, self_.id, available_cores()));
    disk_->use_format(file_.cluster->format);
    disk_->start(disk_handlers());
    for (const auto& lane : lanes_) lane->start();
    monitor_.emplace(options.metrics_address, self_.metrics_port, [this] { return snapshot(); });
    watchdog_.emplace(lanes_);
    spdlog::info("serving at {} with {} lanes, on version {} of the cluster file", to_string(self_.endpoint),
                 lanes_.size(), file_.cluster->version);
  }

  ~Node() {
    keeper_.on_stored({});
    monitor_.reset();
    for (const auto& lane : lanes_) lane->stop();
    disk_.reset();
  }

  Ending run() {
    signals_.async_wait([this](asio::error_code, int signal) { signal == SIGTERM ? retire() : io_.stop(); });
    keeper_.on_stored([this] { asio::post(io_, [this] { sessions_.announce(); }); });
    every(1s, [this] { disk_->watch(); });
    every(1s, [memory = SpareMemory()]() mutable { memory.trim(); });
    every(1s, [this] { watchdog_->watch(); });
    every(kStayInTouchInterval, [this] { lanes_.front()->stay_in_touch(); });
    every(kFenceCallInterval, [this] {
      // A vouch is on this disk before its region serves, and its command may never publish the fence.
      const bool is_unfenced = std::ranges::any_of(lanes_, &Lane::has_unfenced_vouch);
      if (const std::uint64_t version = is_unfenced ? file_.cluster->version : fenced_in_; version > 0)
        lanes_.front()->call_those_before(version);
    });
    // Counting from its own id keeps the nodes from all calling on the same peers at once.
    every(kIdleLinkInterval / kIdleLinkTurns, [this, turn = std::size_t{raw(self_.id)}]() mutable {
      for (const auto& lane : lanes_) lane->close_idle_links(turn, kIdleLinkTurns);
      ++turn;
    });
    every(kResolveInterval, [this] {
      for (const cluster::Node& node : file_.cluster->nodes) {
        if (!node.is_revoked() && !node.is_resolved()) hosts_.suspect(node.id);
      }
      hosts_.look_up_next();
    });
    if (unsupervised_) revival_.emplace(crashes_);
    io_.run();
    revival_.reset();
    return ending_;
  }

 private:
  void listen(std::uint16_t lane_count) try {
    const asio::ip::address address = listening_address(self_);
    // First, since it can't share its port with a stranger, as the lanes' UDP sockets could.
    listener_.emplace(io_, asio::ip::tcp::endpoint(address, self_.endpoint.port), key_, listener_handlers());
    const auto on_cluster_file = [this](Bytes bytes) {
      asio::post(io_, [this, bytes = std::move(bytes)]() mutable { consider(std::move(bytes)); });
    };
    const auto on_dismissal = [this](const wire::Signature& dismissal) {
      asio::post(io_, [this, dismissal] { consider(dismissal); });
    };
    const auto on_unreachable = [this](NodeId peer) {
      asio::post(io_, [this, peer] { hosts_.suspect(peer); });
    };
    const Lane::Shared shared{self_.id,
                              key_,
                              {address, self_.endpoint.port},
                              lanes_,
                              *disk_,
                              row_file_,
                              sessions_,
                              {on_cluster_file, on_dismissal},
                              on_unreachable,
                              has_drawn_,
                              available_cores() == 1 ? kCrowdOnOneCore : SIZE_MAX,
                              was_long_away_};
    std::vector<std::vector<replica::StoredReplica>> replicas(lane_count);
    for (replica::StoredReplica& replica : disk_->take_replicas())
      replicas[raw(replica.region) % lane_count].push_back(std::move(replica));
    for (std::uint16_t index = 0; index < lane_count; ++index) {
      lanes_.push_back(
          std::make_unique<Lane>(shared, host::Lane{index, lane_count}, file_, std::move(replicas[index])));
    }
  } catch (const std::system_error& error) {
    throw Error("can't listen on port {}: {}", self_.endpoint.port, error.code().message());
  }

  link::Listener::Handlers listener_handlers() {
    const auto is_listed = [this](const wire::PublicKey& key) {
      return file_.cluster->node_with(key) != nullptr || file_.cluster->operator_with(key) != nullptr ||
             file_.cluster->dismissals.contains(key);
    };
    const auto on_admitted = [this](link::Admitted caller) {
      if (caller.hello.is_messengers()) {
        sessions_.admit_messenger(std::move(caller));
      } else if (const cluster::Node* node = file_.cluster->node_with(caller.hello.caller)) {
        Lane& lane = *lanes_[caller.hello.lane % lanes_.size()];
        lane.admit(node->id, std::move(caller));
      } else if (const cluster::Operator* person = file_.cluster->operator_with(caller.hello.caller)) {
        sessions_.admit(person->name, std::move(caller));
      } else {
        ++links_refused_;
        sessions_.dismiss(std::move(caller));
      }
    };
    const auto succession = [this] {
      const cluster::Cluster& cluster = *file_.cluster;
      return cluster::succession_for_link(cluster, *cluster.node_with(self_.key))
          .value_or(wire::Succession{});
    };
    const auto is_warranted = [this, is_listed](const wire::PublicKey& key, const wire::Signature& warrant) {
      return !is_listed(key) && cluster::is_warrant(warrant, key, file_.cluster->authority);
    };
    return {is_listed,
            on_admitted,
            [this] { ++links_refused_; },
            [this](const link::Hello& hello) { complain_of_release(hello); },
            succession,
            is_warranted};
  }

  void complain_of_release(const link::Hello& hello) {
    const Instant now = read_clocks().mono;
    if (now < next_complaint_[hello.caller]) return;
    next_complaint_[hello.caller] = now + kComplaintInterval;
    const cluster::Node* node = file_.cluster->node_with(hello.caller);
    spdlog::error(
        "refused {}: it runs another release, which speaks no format of {}. Stop every node, and start them "
        "all with one release",
        node != nullptr ? node->name : "an operator's command", to_string(spoken_formats()));
  }

  Sessions::Handlers session_handlers() {
    const auto on_request = [this](host::SessionId session, const std::string& name,
                                   const host::OperatorRequest& request) {
      if (unsupervised_ && std::holds_alternative<host::RestartNode>(request.body)) {
        return sessions_.answer_later(session, request.id)(
            "nothing would start it again: run `nodes restart` in the directory where `up` started it");
      }
      with_each_host([=](host::Host& host, Now now) { host.on_request(session, name, request, now); });
      if (std::holds_alternative<host::ScrubFiles>(request.body))
        disk_->scrub(sessions_.answer_later(session, request.id));
      if (!std::holds_alternative<host::RestartNode>(request.body)) return;
      spdlog::info("{} has asked for a restart", name);
      retire();
    };
    const auto on_closed = [this](host::SessionId session) {
      with_each_host([session](host::Host& host, Now) { host.on_session_closed(session); });
    };
    return {on_request,
            on_closed,
            {[this](Bytes bytes) { consider(std::move(bytes)); },
             [this](const wire::Signature& dismissal) { consider(dismissal); }},
            [this] { return keeper_.has_stored(file_.edition); }};
  }

  DiskThread::Handlers disk_handlers() {
    const auto on_synced = [this](std::size_t lane, replica::WriteId through) {
      lanes_[lane]->on_written(through);
    };
    const auto on_failed = [this](const std::string& cause) {
      with_each_host([cause](host::Host& host, Now now) { host.on_disk_failed(cause, now); });
    };
    const auto on_mended = [this] {
      asio::post(io_, [this] {
        if (!retiring_) ending_ = Ending::kDiskMended;
        io_.stop();
      });
    };
    const auto on_read = [this](std::size_t lane, const replica::DiskRead& read, Changes found) {
      lanes_[lane]->with_host([read, found = std::move(found)](host::Host& host, Now now) mutable {
        host.on_read(read, std::move(found), now);
      });
    };
    return {on_synced, on_failed, on_mended, on_read};
  }

  void with_each_host(const std::function<void(host::Host&, Now)>& action) {
    for (const auto& lane : lanes_) lane->with_host(action);
  }

  void consider(Bytes bytes) try {
    if (bytes == *file_.bytes) return;
    const cluster::Cluster& known = *file_.cluster;
    cluster::ClusterFile file =
        cluster::join(file_, cluster::open_cluster(std::move(bytes), known.authority, &known));
    if (file.edition == file_.edition) return;
    if (file.cluster->city->region_count() != region_count_)
      throw Error("for another number of regions, which would move every dossier's home");
    spdlog::info("now on version {} of the cluster file", file.cluster->version);
    file.change = cluster::change_between(file_, file);
    use(std::move(file));
    hosts_.look_up_all();
  } catch (const Error& error) {
    spdlog::error("refused a cluster file that is {}", error.what());
  }

  void consider(const wire::Signature& dismissal) {
    if (cluster::is_dismissal(dismissal, self_.key, file_.cluster->authority) ||
        cluster::is_ending_of(*file_.cluster, dismissal))
      stop_for_good();
  }

  void use(cluster::ClusterFile file) {
    if (file.cluster->node_with(self_.key) == nullptr) return stop_for_good();
    if (cluster::fault_in_format(*file.cluster)) {
      keeper_.keep(std::move(file));
      return io_.stop();
    }
    if (file.cluster->format != file_.cluster->format)
      spdlog::info("format {} is now in force", to_string(file.cluster->format));
    disk_->use_format(file.cluster->format);
    for (const cluster::Node& node : file.cluster->nodes) {
      const cluster::Node* known = file_.cluster->find(node.id);
      if (known != nullptr && known->is_resolved() && node.is_resolved() && known->endpoint != node.endpoint)
        spdlog::info("{} is now at {}", node.name, link::address_of(node.endpoint).to_string());
    }
    file_ = std::move(file);
    keeper_.keep(file_);
    monitored_cluster_ = file_.cluster;
    fenced_in_ = cluster::version_of_last_fence(*file_.cluster, self_.id);
    drawing_ = draw_areas(file_.cluster, self_.id, has_drawn_);
    for (const auto& lane : lanes_) lane->set_cluster(file_);
    sessions_.cluster_changed();
  }

  void stop_for_good() {
    spdlog::warn("this node is revoked, and stops");
    ending_ = Ending::kRevoked;
    io_.stop();
  }

  void retire() {
    if (std::exchange(retiring_, true)) return;
    revival_.reset();
    spdlog::info("handing over, and then stopping");
    with_each_host([](host::Host& host, Now now) { host.retire(now); });
    signals_.async_wait([this](asio::error_code, int) { io_.stop(); });
    every(10ms, [this, stop_at = read_clocks().mono + kHandoverTimeout]() mutable {
      const Instant now = read_clocks().mono;
      if (std::ranges::none_of(lanes_, &Lane::leads_any))
        stop_at = std::min(stop_at, now + kRelayAfterHandover);
      if (now >= stop_at) io_.stop();
    });
  }

  void after(Duration delay, std::function<void()> action) {
    const auto timer = std::make_shared<asio::steady_timer>(io_, delay);
    timer->async_wait([timer, action = std::move(action)](asio::error_code) { action(); });
  }

  void every(Duration interval, std::function<void()> action) {
    after(interval, [this, interval, action = std::move(action)]() mutable {
      action();
      every(interval, std::move(action));
    });
  }

  // On the monitor's threads.
  NodeSnapshot snapshot() {
    std::error_code unknown;
    NodeSnapshot node{.disk = disk_->counters(),
                      .cluster = monitored_cluster_,
                      .disk_space = std::filesystem::space(folder_.data_path(), unknown),
                      .links_refused = links_refused_,
                      .replies_dropped = sessions_.replies_dropped()};
    std::vector<std::future<LaneSnapshot>> taken;
    std::ranges::transform(lanes_, std::back_inserter(taken), &Lane::snapshot);
    const auto deadline = std::chrono::steady_clock::now() + kSnapshotTimeout;
    for (const auto& lane : taken) lane.wait_until(deadline);
    // A stuck lane keeps its last figures, since a sum without it would look like a counter that was reset.
    const std::scoped_lock lock(snapshots_mutex_);
    last_snapshots_.resize(lanes_.size());
    for (std::size_t lane = 0; lane < lanes_.size(); ++lane) {
      if (taken[lane].wait_until(deadline) == std::future_status::ready) {
        last_snapshots_[lane] = taken[lane].get();
      } else {
        last_snapshots_[lane].host.regions_led = last_snapshots_[lane].host.regions_degraded = 0;
        ++node.stuck_lanes;
      }
    }
    node.lanes = last_snapshots_;
    return node;
  }

  asio::io_context io_{1};
  asio::signal_set signals_{io_, SIGTERM, SIGINT};
  Keeper& keeper_;
  const bool unsupervised_;
  const int crashes_;
  const cluster::NodeFolder folder_;
  const wire::SecretKey key_;
  cluster::ClusterFile file_;
  const cluster::Node self_;
  const std::size_t region_count_ = file_.cluster->city->region_count();
  // The nodes that its vouch gave up may return, and know of no running node to ask.
  std::uint64_t fenced_in_ = cluster::version_of_last_fence(*file_.cluster, self_.id);
  std::atomic<std::shared_ptr<const cluster::Cluster>> monitored_cluster_{file_.cluster};
  std::atomic<bool> has_drawn_ = false;  // The areas of any cluster file, since it started.
  std::jthread drawing_ = draw_areas(file_.cluster, self_.id, has_drawn_);
  std::atomic<std::uint64_t> links_refused_ = 0;
  const bool was_long_away_;
  std::optional<DiskThread> disk_;
  RowFile row_file_;
  Sessions sessions_;
  std::optional<link::Listener> listener_;
  std::vector<std::unique_ptr<Lane>> lanes_;
  std::mutex snapshots_mutex_;
  std::vector<LaneSnapshot> last_snapshots_;
  std::optional<Monitor> monitor_;
  std::optional<Watchdog> watchdog_;
  std::map<wire::PublicKey, Instant> next_complaint_;
  link::HostLookups hosts_{io_, file_, [this](cluster::ClusterFile file) { use(std::move(file)); }};
  std::optional<Revival> revival_;  // Until it is told to stop.
  bool retiring_ = false;
  Ending ending_ = Ending::kStopped;
};

cluster::NodeFolder only_folder_in(const cluster::Directory& directory) {
  const std::vector<cluster::NodeFolder> folders = directory.node_folders();
  if (folders.size() != 1)
    throw Error("{}: it has {} nodes' folders: give --name", directory.root().string(), folders.size());
  return folders.front();
}

// They may have been copied here a moment ago, and without them the node can't return from a power cut. With
// a failing disk it can still relay, and say what is wrong.
void sync_own_files(const cluster::Directory& directory, const cluster::NodeFolder& folder) try {
  for (const auto& path :
       {folder.key_path(), folder.root(), directory.nodes_path(), directory.cluster_path(), directory.root()})
    sync_path(path);
} catch (const Error& error) {
  spdlog::error(error.what());
}

}  // namespace

std::size_t default_lanes(const cluster::Cluster& cluster, NodeId node, std::size_t cores) {
  const std::size_t led = std::ranges::count_if(
      cluster.placement, [node](const auto& preferred) { return preferred.front() == node; });
  const std::size_t least = led * kLargeShare > cluster.placement.size() ? 2 : 1;
  // Its lanes must have room for its share of a lost zone too.
  const std::size_t zones = cluster.zones().size();
  const std::size_t most_led = zones < 3 ? led : led * zones / (zones - 1);
  const std::size_t wanted = std::max(least, (most_led + kRegionsPerLane - 1) / kRegionsPerLane);
  return std::clamp<std::size_t>(std::min({wanted, led, cores}), 1, kMaxLanes);
}

bool is_local(const cluster::Node& node) {
  asio::error_code not_an_address;
  return node.host == "localhost" || asio::ip::make_address(node.host, not_an_address).is_loopback();
}

void run_node(const cluster::Directory& directory, const Options& options) try {
  if (options.crashes > 0) closefrom(STDERR_FILENO + 1);
  const cluster::NodeFolder folder =
      options.name.empty() ? only_folder_in(directory) : directory.node(options.name);
  if (!std::filesystem::exists(folder.key_path()))
    throw Error("{}: no such node: it has no key", folder.root().string());
  // A mark for each key, since a node that replaces this one may be given the same folder.
  const std::filesystem::path note_file = folder.revoked_path(folder.key().secret.public_key());
  if (std::filesystem::exists(note_file))
    throw StaysDown("{}: this node's key is revoked", folder.root().string());
  const BackgroundLog log(folder.name());
  const ProcessLock lock(folder);
  sync_own_files(directory, folder);
  link::allow_many_sockets();
  Keeper keeper(directory, folder);
  const auto require_format = [&keeper] {
    if (const auto fault = cluster::fault_in_format(*keeper.newest().cluster)) throw StaysDown("{}", *fault);
  };
  require_format();
  Ending ending{};
  while ((ending = Node(keeper, folder, options).run()) == Ending::kDiskMended) {
    spdlog::info("the disk works again: starting afresh");
    sync_own_files(directory, folder);
  }
  if (ending == Ending::kRevoked) {
    replace_file(note_file, {}, Readers::kAll);
    throw StaysDown("this node's key is revoked");
  }
  require_format();
  spdlog::info("stopped");
} catch (const LaterFormat& error) {
  throw StaysDown("{}", error.what());
}

}  // namespace harborline::node
