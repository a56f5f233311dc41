#include "node/lane.h"

#include <spdlog/spdlog.h>

#include <asio/use_future.hpp>

#include "base/one_instant.h"
#include "region/rhythm.h"

namespace harborline::node {
namespace {

// One turn takes at most this much of each kind of input, so a flood of one can't starve the others or a
// frame.
// Datagrams that are left unread grow old whoever's they are, so a turn takes all that an overload can bring.
constexpr std::size_t kMaxBatchesOfDatagrams = 16;
constexpr std::size_t kMaxHandlers = 64;
constexpr int kMaxRoundsOfOwnMail = 4;
// A takeover is a chain of steps that each wait for the last, so after a sign of one the lane takes no naps.
constexpr Duration kVigil = 100ms;
// A busy lane goes on napping until it has had no input for this many beats. More wakes a quiet lane for
// nothing, and fewer wakes a busy one between its beats.
constexpr int kQuietBeats = 3;
// A napping lane gathers scenes for the feed this long, since each batch wakes the thread that sends them.
constexpr Duration kFeedBatchGap = 100ms;
// With replies this old still unsent, a lane pauses for that thread, so often and so long at most. More loses
// less of the feed in a crash, and delays more answers while that thread is busy.
constexpr Duration kFeedOverdue = 150ms;
constexpr int kMostFeedPauses = 20;
constexpr Duration kFeedPause = 200us;

// A virtual machine takes about 7 ms to supply each new huge page, and a crowd's heir needs several at once.
// The allocator keeps these once they are freed.
void touch_spare_memory() {
  constexpr std::size_t kSpareBytes = 16 << 20;
  constexpr std::size_t kBlockBytes = 64 << 10;
  const std::vector<Bytes> blocks(kSpareBytes / kBlockBytes, Bytes(kBlockBytes, 1));
}

}  // namespace

Lane::Lane(const Shared& shared, host::Lane lane, cluster::ClusterFile file,
           std::vector<replica::StoredReplica> replicas)
    : shared_(shared),
      lane_(lane),
      phase_(wire::random_number() % region::kFrameGap.count()),
      socket_(io_, shared.local, lane),
      mesh_(io_, {shared.key, lane.index}, link::kBetweenNodes, std::move(file), *this),
      mailbox_(io_,
               [this](const MessageLabel& label, ByteView message) {
                 host_->on_message(label.from, label.region, message, clocks());
               }),
      to_sessions_(shared.sessions.replies()),
      replicas_(std::move(replicas)) {}

Now Lane::clocks() const {
  const Now now = read_one_instant();
  return {now.mono + phase_, now.wall};
}

void Lane::start() {
  for (const auto& lane : shared_.lanes) to_lanes_.emplace_back(lane->mailbox_);
  thread_ = std::jthread([this](const std::stop_token& stop) { run(stop); });
}

void Lane::stop() {
  thread_.request_stop();
  io_.stop();
  thread_ = {};
}

void Lane::run(const std::stop_token& stop) {
  pthread_setname_np(pthread_self(), fmt::format("lane {}", lane_.index).c_str());
  const auto keep_running = asio::make_work_guard(io_);
  host_.emplace(mesh_.cluster_file().cluster, shared_.self, shared_.key, lane_, std::move(replicas_),
                static_cast<host::Driver&>(*this), clocks(), shared_.row_file.rows());
  if (shared_.crowd_limit < SIZE_MAX) touch_spare_memory();
  bool busy = false;
  Instant last_input;
  while (!stop.stop_requested()) {
    const Instant began = clocks().mono;
    await_feed(began);
    const Intake intake = take_input();
    if (intake.count > 0) last_input = began;
    const bool heeds_links = host_->heeds_links(began);
    // A probe's answer, or a takeover's next step, must not wait for reports to be fused.
    if (heeds_links || began < awake_until_) mesh_.flush();
    const Instant work_due = work();
    flush();
    const Instant due = std::min(work_due, sync_due_);
    if (began >= feed_due_) flush_replies(began);
    const Instant ended = clocks().mono;
    counters_.turn_time.add(ended - began);
    if (intake.more_waiting || due <= ended) continue;
    // Waking costs as much as a report does, so while input keeps coming the lane takes it on a beat.
    const Duration beat = host_->beat(ended);
    if (heeds_links || mesh_.is_backed_up()) {
      io_.run_one_for(std::min(region::next_beat(began, beat), due) - ended);
    } else if (busy && began - last_input < kQuietBeats * beat && ended >= awake_until_) {
      nap_until(std::min(region::next_beat(began, beat), due));
    } else {
      flush_replies(ended);
      wait_for_input(due);
      last_input = clocks().mono;
      busy = last_input - ended < beat;
    }
  }
}

Lane::Intake Lane::take_input() {
  Intake intake;
  while (intake.count < kMaxHandlers && io_.poll_one() > 0) ++intake.count;
  intake.more_waiting = intake.count == kMaxHandlers;
  for (std::size_t batch = 0; batch < kMaxBatchesOfDatagrams; ++batch) {
    Now now;
    const auto datagrams = socket_.receive(now);
    now.mono += phase_;
    for (const auto& [from, bytes, waited] : datagrams) host_->on_datagram(from, bytes, waited, now);
    intake.count += datagrams.size();
    if (datagrams.size() < VehicleSocket::kBatch) return intake;
  }
  intake.more_waiting = true;
  return intake;
}

Instant Lane::work() {
  auto& own_mail = to_lanes_[lane_.index];
  for (int round = 0; round < kMaxRoundsOfOwnMail; ++round) {
    own_mail.deliver_now();
    const Instant due = host_->work(clocks());
    if (own_mail.empty()) return due;
  }
  return Instant::min();
}

void Lane::flush() {
  socket_.flush();
  if (!writes_.empty() || sync_due_ != Instant::max()) {
    sync_due_ = shared_.disk.gather(lane_.index, std::exchange(writes_, {}));
    if (sync_due_ != Instant::max()) sync_due_ += phase_;
  }
  mesh_.flush();
  for (std::size_t other = 0; other < to_lanes_.size(); ++other) {
    if (other != lane_.index) to_lanes_[other].flush();
  }
  leads_any_.store(host_->leads_any(), std::memory_order_relaxed);
  has_unfenced_vouch_.store(host_->has_unfenced_vouch(), std::memory_order_relaxed);
}

void Lane::flush_replies(Instant now) {
  feed_due_ = now + kFeedBatchGap;
  if (to_sessions_.empty()) return;
  to_sessions_.flush();
  if (unsent_batches_->fetch_add(1) == 0) unsent_since_ = gathering_since_;
  shared_.sessions.when_sent([batches = unsent_batches_] { --*batches; });
}

// A node that is starved may run this thread and not that one, and its answers would get far ahead of its
// feed. The pauses are counted and not timed, since a stall may come in the middle of them.
void Lane::await_feed(Instant now) {
  const bool has_unsent = *unsent_batches_ > 0;
  if (!has_unsent && to_sessions_.empty()) return;
  if (now - (has_unsent ? unsent_since_ : gathering_since_) < kFeedOverdue) return;
  flush_replies(now);
  for (int pause = 0; pause<kMostFeedPauses&& * unsent_batches_> 0; ++pause)
    std::this_thread::sleep_for(kFeedPause);
  unsent_since_ = now;
}

void Lane::nap_until(Instant end) {
  std::unique_lock lock(nap_mutex_);
  nap_ended_.wait_for(lock, end - clocks().mono, [this] { return std::exchange(roused_, false); });
}

void Lane::wait_for_input(Instant due) {
  // An alarm that rings early costs one idle turn, and moving it would cost as much.
  if (!alarm_due_ || due < *alarm_due_) {
    alarm_due_ = due;
    alarm_.expires_after(due - clocks().mono);
    alarm_.async_wait([this](asio::error_code moved) {
      if (!moved) alarm_due_.reset();
    });
  }
  socket_.wake_on_datagram();
  io_.run_one();
}

void Lane::with_host(std::function<void(host::Host&, Now)> action) {
  asio::post(io_, [this, action = std::move(action)] { action(*host_, clocks()); });
}

void Lane::on_written(replica::WriteId through) {
  with_host([through](host::Host& host, Now now) { host.on_synced(through, now); });
  rouse();
}

void Lane::rouse() {
  {
    const std::lock_guard lock(nap_mutex_);
    roused_ = true;
  }
  nap_ended_.notify_one();
}

void Lane::admit(NodeId from, link::Admitted caller) {
  // Registers the socket with this lane's io_context, in place of the listener's.
  asio::error_code error;
  const auto protocol = caller.socket.local_endpoint(error).protocol();
  caller.socket = link::Socket(io_, protocol, caller.socket.release());
  asio::post(io_, [this, from, caller = std::move(caller)]() mutable {
    mesh_.admit(from, caller.hello.lane, std::move(caller.socket), caller.agreement);
  });
}

void Lane::set_cluster(cluster::ClusterFile file) {
  with_host([this, file = std::move(file)](host::Host& host, Now now) {
    mesh_.set_cluster(file);
    host.on_cluster(file.cluster, now);
  });
}

void Lane::close_idle_links(std::size_t turn, std::size_t turns) {
  asio::post(io_, [this, turn, turns] { mesh_.close_idle(turn, turns); });
}

void Lane::stay_in_touch() {
  asio::post(io_, [this] { mesh_.stay_in_touch(shared_.self); });
}

void Lane::call_those_before(std::uint64_t version) {
  asio::post(io_, [this, version] { mesh_.call_those_before(version, shared_.self); });
}

std::future<LaneSnapshot> Lane::snapshot() {
  return asio::post(io_, asio::use_future([this] {
                      return LaneSnapshot{host_->counters(), socket_.counters(), counters_,
                                          mesh_.link_count(), mesh_.messages_expired()};
                    }));
}

void Lane::pass_on(const MessageLabel& label, ByteView message, host::Delivery delivery) {
  const std::size_t index = raw(label.region) % lane_.count;
  if (to_lanes_[index].add(label, message, delivery)) return;
  ++counters_.messages_dropped;
  if (delivery == host::Delivery::kOrdered) {
    shared_.lanes[index]->with_host(
        [from = label.from](host::Host& host, Now now) { host.on_link_lost(from, now); });
  }
}

void Lane::send_datagrams(const Endpoint& to, ByteView datagrams) { socket_.send(to, datagrams); }

void Lane::send_message(NodeId to, RegionId region, ByteView message, host::Delivery delivery) {
  if (to == shared_.self) return pass_on({to, region}, message, delivery);
  if (mesh_.send(to, region, message, delivery)) {
    counters_.message_bytes_sent += message.size();
  } else {
    ++counters_.messages_dropped;
  }
}

void Lane::send_reply(host::SessionId session, ByteView reply, host::Delivery delivery) {
  if (delivery == host::Delivery::kOrdered) feed_due_ = Instant::min();
  if (to_sessions_.empty()) gathering_since_ = clocks().mono;
  if (to_sessions_.add({session, delivery}, reply, delivery)) return;
  ++counters_.messages_dropped;
  if (delivery == host::Delivery::kOrdered) shared_.sessions.abort(session);
}

void Lane::write(replica::DiskWrite write) {
  if (!write.changes) awake_until_ = clocks().mono + kVigil;  // A promise, or a step of a recovery.
  writes_.push_back(std::move(write));
}

void Lane::read(const replica::DiskRead& read) {
  if (!writes_.empty()) shared_.disk.submit(lane_.index, std::exchange(writes_, {}));
  shared_.disk.read(lane_.index, read);
}

std::uint64_t Lane::random() { return wire::random_number(); }

void Lane::log(std::string_view event) { spdlog::info(event); }

void Lane::on_message(NodeId from, RegionId region, ByteView message) {
  if (!lane_.has(region)) return pass_on({from, region}, message, host::Delivery::kOrdered);
  host_->on_message(from, region, message, clocks());
}

void Lane::on_part(NodeId from, RegionId region) {
  if (lane_.has(region)) return host_->on_part(from, region, clocks());
  shared_.lanes[raw(region) % lane_.count]->with_host(
      [=](host::Host& host, Now now) { host.on_part(from, region, now); });
}

void Lane::on_link_lost(NodeId peer, const std::string& cause, bool news) {
  if (news) {
    ++counters_.links_lost;
    spdlog::warn("no link to {}: {}", mesh_.cluster_file().cluster->name_of(peer), cause);
  }
  shared_.on_unreachable(peer);
  for (const auto& lane : shared_.lanes)
    lane->with_host([peer](host::Host& host, Now now) { host.on_link_lost(peer, now); });
}

void Lane::on_link_restored(NodeId peer) {
  spdlog::info("linked to {}", mesh_.cluster_file().cluster->name_of(peer));
}

void Lane::on_cluster_file(Bytes file) { shared_.exchange.on_file(std::move(file)); }

void Lane::on_dismissal(const wire::Signature& dismissal) { shared_.exchange.on_dismissal(dismissal); }

}  // namespace harborline::node
