#include "link/operator_client.h"

#include <asio/executor_work_guard.hpp>
#include <asio/post.hpp>
#include <asio/use_future.hpp>
#include <future>
#include <set>
#include <thread>

#include "base/contains.h"
#include "base/error.h"
#include "cluster/change.h"
#include "cluster/registry.h"
#include "cluster/revocations.h"
#include "host/permissions.h"
#include "judge/merging.h"
#include "link/dial.h"
#include "link/host_lookups.h"
#include "link/mesh.h"

namespace harborline::link {
namespace {

using Answers = std::map<NodeId, std::vector<Reply>>;

constexpr std::uint64_t kSubscriptionId = 0;
// How long ask_any gives each node. Less gets past a paused node sooner, and repeats more questions.
constexpr Duration kTurn = 700ms;
// Long enough to get past several nodes that are paused.
constexpr Duration kReachAnyWithin = 5s;

// How long a client that starts waits for most nodes to say which cluster file they have, and then to fetch
// its own.
constexpr Duration kGreetingTimeout = 1s;
constexpr Duration kPoll = 1ms;
// A question is given up once those that owe an answer have sent nothing at all for this long, or up to twice
// as long. Less gets past a node that stalls in mid-answer sooner, and gives up on a busy one.
constexpr Duration kStalled = 3s;
// For each question about rows that another command brings about, to a node that has just answered.
constexpr Duration kTouchTimeout = 500ms;

void add_lane(const host::StatusReply& lane, host::StatusReply& whole) {
  whole.cluster_version = std::min(whole.cluster_version, lane.cluster_version);
  whole.replicas.insert(whole.replicas.end(), lane.replicas.begin(), lane.replicas.end());
  whole.serving.insert(whole.serving.end(), lane.serving.begin(), lane.serving.end());
  whole.rollbacks.insert(whole.rollbacks.end(), lane.rollbacks.begin(), lane.rollbacks.end());
  whole.starts.insert(whole.starts.end(), lane.starts.begin(), lane.starts.end());
  if (abs(lane.clock_offset) > abs(whole.clock_offset)) whole.clock_offset = lane.clock_offset;
  region::add_to(whole.recent_driving, lane.recent_driving);
  whole.recent_reports += lane.recent_reports;
  whole.recent_null_trust += lane.recent_null_trust;
  for (const auto& [peer, ago] : lane.heard_ago) {
    Duration& least = whole.heard_ago.try_emplace(peer, ago).first->second;
    least = std::min(least, ago);
  }
}

std::map<NodeId, host::StatusReply> statuses_in(const Answers& answers) {
  std::map<NodeId, host::StatusReply> statuses;
  for (const auto& [node, replies] : answers) {
    for (const Reply& reply : replies) {
      const auto* lane = std::get_if<host::StatusReply>(&reply);
      if (lane == nullptr) continue;
      const auto [entry, is_first] = statuses.try_emplace(node, *lane);
      if (!is_first) add_lane(*lane, entry->second);
    }
  }
  return statuses;
}

}  // namespace

// Everything but `newest_` and `revoked_` belongs to the worker's thread.
class OperatorClient::Worker final : public Mesh::Events {
 public:
  Worker(const cluster::Directory& directory, std::vector<NodeId> only)
      : directory_(directory),
        key_(directory.operator_key().secret),
        only_(std::move(only)),
        mesh_(io_, {key_}, kWithOperators, directory.cluster_file(), *this),
        newest_(std::make_shared<const cluster::ClusterFile>(mesh_.cluster_file())),
        thread_([this] {
          const auto keep_running = asio::make_work_guard(io_);
          io_.run();
        }) {}
  ~Worker() override { io_.stop(); }

  cluster::ClusterFile file() const { return *newest_.load(); }
  std::shared_ptr<const cluster::Cluster> cluster() const { return file().cluster; }
  bool is_revoked() const { return revoked_; }

  template <class Task>
  auto on_own_thread(Task task) {
    return asio::post(io_, asio::use_future(std::move(task))).get();
  }

  std::vector<NodeId> nodes() const {
    if (!only_.empty()) return only_;
    const auto newest = cluster();
    std::vector<NodeId> all;
    for (const cluster::Node& node : newest->nodes) {
      if (!node.is_revoked()) all.push_back(node.id);
    }
    return all;
  }

  std::string last_failure(NodeId node) {
    return on_own_thread([&] { return failures_[node]; });
  }

  std::map<NodeId, Announcement> announcements() {
    return on_own_thread([&] { return announcements_; });
  }

  bool is_sending_file() {
    return on_own_thread([&] { return mesh_.is_sending_file(); });
  }

  bool is_shut_out() {
    if (cluster::fault_in_format(*cluster())) return true;
    const auto refuses = [](const auto& failure) { return failure.second == kKeyRefused; };
    return on_own_thread(
        [&] { return revoked_ || (mesh_.link_count() == 0 && std::ranges::any_of(failures_, refuses)); });
  }

  void adopt(const cluster::ClusterFile& file) {
    on_own_thread([&] { take(file); });
  }

  // A newer file may name other nodes, which may have a newer one still.
  void greet() {
    for (std::vector<NodeId> greeted; greeted != nodes(); await_news()) {
      greeted = nodes();
      on_own_thread([&] {
        for (const NodeId node : greeted) mesh_.link(node);
      });
      const auto has_spoken = [this](NodeId node) {
        return announcements_.contains(node) || failures_.contains(node);
      };
      const auto is_enough = [&] {
        return 2 * announcements_.size() > greeted.size() || std::ranges::all_of(greeted, has_spoken);
      };
      await_briefly(is_enough);
    }
    // Nodes that lack this directory's file fetch it a piece at a time, so the command must not end at once.
    await_briefly([this] {
      return std::ranges::all_of(announcements_, [this](const auto& announced) {
        return announced.second.edition == mesh_.cluster_file().edition;
      });
    });
  }

  void follow(host::Subscribe subscription, std::function<void(NodeId, Reply&&)> on_feed) {
    asio::post(io_, [this, subscription = std::move(subscription), on_feed = std::move(on_feed)] {
      subscription_ = host::serialize_request({kSubscriptionId, subscription});
      on_feed_ = on_feed;
      subscribed_.clear();
      subscribe_where_missing();
    });
  }

  Answers ask(const std::vector<NodeId>& nodes, const Question& question, Duration timeout,
              Stall stall = Stall::kWaitOut) {
    Answers answers = ask_once(nodes, question, timeout, stall);
    if (std::holds_alternative<host::AskStatus>(question))
      rows_.touch(statuses_in(answers), *cluster(), asking_within(kTouchTimeout));
    return answers;
  }

  // So that even a command which asks for no status brings the rows that only this directory has.
  void touch_rows() {
    if (host::objection_to(host::OfferRows{}, key_.public_key(), *cluster())) return;
    const auto greeted = announcements();
    if (greeted.empty()) return;
    const NodeId node =
        std::next(greeted.begin(), static_cast<int>(wire::random_number() % greeted.size()))->first;
    ask({node}, host::AskStatus{}, kTouchTimeout);
  }

  // A holder's answer may be ahead of every other node's rows.
  void learn_row(const Question& question, const Reply& reply) {
    const auto* held = std::get_if<host::DossierReply>(&reply);
    const auto dossier = held != nullptr ? judge::read_dossier(held->dossier) : std::nullopt;
    const auto learn = [&](const auto& about) {
      if constexpr (requires { about.vehicle; })
        rows_.learn({{about.vehicle, judge::row_of(*dossier)}}, *cluster());
    };
    if (dossier) std::visit(learn, question);
  }

  LevelRows level_rows(const std::map<NodeId, host::StatusReply>& statuses, Duration timeout,
                       const record::Rows& more) {
    return rows_.level(statuses, *cluster(), asking_within(timeout), more);
  }

 private:
  RowLeveller::Ask asking_within(Duration timeout) {
    return [this, timeout](const std::vector<NodeId>& nodes, const Question& question) {
      std::map<NodeId, host::OperatorReply> replies;
      for (auto& [node, answer] : ask_once(nodes, question, timeout, Stall::kGiveUp))
        replies[node].body = std::move(answer.front());
      return replies;
    };
  }

  Answers ask_once(const std::vector<NodeId>& nodes, const Question& question, Duration timeout,
                   Stall stall) {
    if (revoked_) return {};
    const auto inquiry = std::make_shared<Inquiry>(io_);
    auto result = inquiry->result.get_future();
    asio::post(io_, [&, inquiry] {
      const std::uint64_t id = ++last_id_;
      inquiries_[id] = inquiry;
      inquiry->awaited.insert(nodes.begin(), nodes.end());
      inquiry->by_lane = std::holds_alternative<host::AskStatus>(question) ||
                         std::holds_alternative<host::AskFlags>(question);
      inquiry->timer.expires_after(nodes.empty() ? 0us : timeout);
      inquiry->timer.async_wait([this, id](asio::error_code) { finish(id); });
      const Bytes request = host::serialize_request({id, question});
      for (const NodeId node : nodes) mesh_.send(node, kNoRegion, request, host::Delivery::kOrdered);
      mesh_.flush();
    });
    if (stall == Stall::kGiveUp) end_if_stalled(*inquiry, nodes, result);
    Answers answers = result.get();
    await_news();  // A node announces its file before it answers.
    return answers;
  }

  void await_briefly(const std::function<bool()>& condition) {
    const Instant deadline = read_clocks().mono + kGreetingTimeout;
    while (!on_own_thread(condition) && read_clocks().mono < deadline) std::this_thread::sleep_for(kPoll);
  }

  void await_news() {
    while (on_own_thread([this] { return mesh_.is_behind(); })) std::this_thread::sleep_for(kPoll);
  }

  struct Inquiry {
    explicit Inquiry(asio::io_context& io) : timer(io) {}

    void stop_awaiting(NodeId node) {
      awaited.erase(node);
      if (awaited.empty()) timer.cancel();
    }

    asio::steady_timer timer;  // Its expiry or its cancelling ends the inquiry.
    std::set<NodeId> awaited;
    bool by_lane = false;
    Answers answers;
    std::promise<Answers> result;
  };

  void end_if_stalled(Inquiry& inquiry, const std::vector<NodeId>& nodes,
                      const std::future<Answers>& result) {
    std::uint64_t before = 0;
    const auto look = [&] {
      std::uint64_t bytes = 0;
      for (const NodeId node : nodes) bytes += mesh_.bytes_from(node);
      return std::exchange(before, bytes) != bytes;
    };
    on_own_thread(look);
    while (result.wait_for(kStalled) != std::future_status::ready) {
      if (!on_own_thread(look)) on_own_thread([&] { inquiry.timer.cancel(); });
    }
  }

  void finish(std::uint64_t id) {
    const auto inquiry = inquiries_.extract(id).mapped();
    for (const NodeId node : inquiry->awaited) inquiry->answers.erase(node);
    inquiry->result.set_value(std::move(inquiry->answers));
  }

  void subscribe_where_missing() {
    for (const NodeId node : nodes()) subscribe_at(node);
    mesh_.flush();
  }

  void subscribe_at(NodeId node) {
    if (!revoked_ && !subscription_.empty() && subscribed_.insert(node).second)
      mesh_.send(node, kNoRegion, subscription_, host::Delivery::kOrdered);
  }

  void on_message(NodeId from, RegionId, ByteView message) override {
    auto reply = host::parse_reply(message);
    if (!reply || revoked_) return;
    if (reply->id == kSubscriptionId && on_feed_) return on_feed_(from, std::move(reply->body));
    const auto found = inquiries_.find(reply->id);
    if (found == inquiries_.end() || !found->second->awaited.contains(from)) return;
    Inquiry& inquiry = *found->second;
    auto& replies = inquiry.answers[from];
    replies.push_back(std::move(reply->body));
    if (!inquiry.by_lane || replies.size() >= reply->lanes) inquiry.stop_awaiting(from);
  }

  void on_link_lost(NodeId peer, const std::string& cause, bool) override {
    failures_[peer] = cause;
    hosts_.suspect(peer);
    announcements_.erase(peer);
    for (const auto& [id, inquiry] : inquiries_) {
      if (!inquiry->awaited.contains(peer)) continue;
      inquiry->answers.erase(peer);
      inquiry->stop_awaiting(peer);
    }
    // The mesh dials for it, and paces the dials that fail.
    if (subscribed_.erase(peer) > 0 && contains(nodes(), peer)) subscribe_at(peer);
    mesh_.flush();
  }

  void on_link_restored(NodeId peer) override { failures_.erase(peer); }

  void on_announcement(NodeId peer, const Announcement& announcement) override {
    announcements_[peer] = announcement;
  }

  void on_dismissal(const wire::Signature& dismissal) override {
    if (cluster::is_dismissal(dismissal, key_.public_key(), cluster()->authority)) revoked_ = true;
  }

  void on_cluster_file(Bytes bytes) override {
    const auto known = cluster();
    try {
      take(cluster::open_cluster(std::move(bytes), known->authority, known.get()));
    } catch (const Error& error) {
      fmt::print(stderr, "A node's cluster file is {}\n", error.what());
    }
  }

  void take(const cluster::ClusterFile& other) {
    cluster::ClusterFile joined = cluster::join(mesh_.cluster_file(), other);
    if (joined.edition == mesh_.cluster_file().edition) return;
    try {
      directory_.keep(joined);
      if (!std::ranges::includes(cluster::erased_in(*cluster()), cluster::erased_in(*joined.cluster)))
        cluster::Registry(directory_, *joined.cluster).blank_out_erased();
    } catch (const Error& error) {
      fmt::print(stderr, "The nodes' newer cluster file is used, but not kept: {}\n", error.what());
    }
    if (const auto fault = cluster::fault_in_format(*joined.cluster); fault && on_feed_)
      fmt::print(stderr, "The feed has ended, since {}\n", *fault);
    joined.change = cluster::change_between(mesh_.cluster_file(), joined);
    use(cluster::resolve_hosts(joined));
  }

  void use(cluster::ClusterFile file) {
    mesh_.set_cluster(std::move(file));
    newest_ = std::make_shared<const cluster::ClusterFile>(mesh_.cluster_file());
    subscribe_where_missing();
  }

  const cluster::Directory directory_;
  const wire::SecretKey key_;
  const std::vector<NodeId> only_;
  RowLeveller rows_{directory_};
  asio::io_context io_{1};
  Mesh mesh_;
  HostLookups hosts_{io_, mesh_.cluster_file(), [this](cluster::ClusterFile file) { use(std::move(file)); }};
  std::atomic<std::shared_ptr<const cluster::ClusterFile>> newest_;
  std::atomic<bool> revoked_ = false;
  std::map<NodeId, Announcement> announcements_;
  std::map<NodeId, std::string> failures_;
  Bytes subscription_;
  std::function<void(NodeId, Reply&&)> on_feed_;
  std::set<NodeId> subscribed_;
  std::uint64_t last_id_ = kSubscriptionId;
  std::map<std::uint64_t, std::shared_ptr<Inquiry>> inquiries_;
  std::jthread thread_;
};

OperatorClient::OperatorClient(const cluster::Directory& directory, std::vector<NodeId> only)
    : directory_(directory.root()), worker_(std::make_unique<Worker>(directory, std::move(only))) {
  allow_many_sockets();
  worker_->greet();
  if (const auto fault = cluster::fault_in_format(*cluster())) throw Error("{}", *fault);
  worker_->touch_rows();
}

OperatorClient::~OperatorClient() = default;

cluster::ClusterFile OperatorClient::file() const { return worker_->file(); }

void OperatorClient::adopt(const cluster::ClusterFile& file) { worker_->adopt(file); }

bool OperatorClient::is_sending_file() { return worker_->is_sending_file(); }

std::map<NodeId, Announcement> OperatorClient::announcements() { return worker_->announcements(); }

std::string OperatorClient::last_failure(NodeId node) { return worker_->last_failure(node); }

void OperatorClient::subscribe(host::Subscribe subscription, std::function<void(NodeId, Record&&)> on_record,
                               Duration timeout) {
  const auto on_feed = [on_record = std::move(on_record)](NodeId node, Reply&& reply) {
    if (auto* record = std::get_if<Record>(&reply)) on_record(node, std::move(*record));
  };
  follow(std::move(subscription), on_feed, timeout);
}

void OperatorClient::follow(host::Subscribe subscription, std::function<void(NodeId, Reply&&)> on_feed,
                            Duration timeout) {
  worker_->follow(std::move(subscription), std::move(on_feed));
  ask_all(host::AskStatus{}, timeout);  // Links are ordered, so a node that answers has the subscription.
}

std::vector<Reply> OperatorClient::ask(NodeId node, const Question& question, Duration timeout, Stall stall) {
  return std::move(worker_->ask({node}, question, timeout, stall)[node]);
}

Answers OperatorClient::ask_all(const Question& question, Duration timeout) {
  while (true) {
    const std::vector<NodeId> asked = worker_->nodes();
    Answers answers = worker_->ask(asked, question, timeout);
    if (asked == worker_->nodes()) return answers;
  }
}

// A node that is paused or cut off keeps an order, and may pass it on when the cause of a refusal is over.
std::optional<Reply> OperatorClient::ask_any(const Question& question, Duration timeout) {
  const Instant deadline = read_clocks().mono + timeout;
  const std::vector<NodeId> nodes = worker_->nodes();
  const bool is_order =
      std::holds_alternative<host::ClearFlags>(question) || std::holds_alternative<host::HoldFlag>(question);
  const auto proved = is_order ? std::ranges::find(nodes, last_to_answer_.load()) : nodes.end();
  const std::size_t first =
      proved != nodes.end() ? proved - nodes.begin() : wire::random_number() % nodes.size();
  for (std::size_t turn = first; read_clocks().mono < deadline && !worker_->is_revoked(); ++turn) {
    const NodeId node = nodes[turn % nodes.size()];
    auto replies = ask(node, question, std::min(kTurn, deadline - read_clocks().mono));
    if (replies.empty()) continue;
    last_to_answer_ = node;
    worker_->learn_row(question, replies.front());
    if (auto* failed = std::get_if<host::Failed>(&replies.front()); failed && is_order && turn != first)
      failed->cause += ". An earlier try had no answer, so it may or may not be on the record later";
    return std::move(replies.front());
  }
  return std::nullopt;
}

LevelRows OperatorClient::level_rows(const std::map<NodeId, host::StatusReply>& statuses, Duration timeout,
                                     const record::Rows& more) {
  return worker_->level_rows(statuses, timeout, more);
}

bool OperatorClient::is_shut_out() { return worker_->is_shut_out(); }

void OperatorClient::require_accepted() {
  if (is_shut_out()) throw Error("{}", kShutOut);
}

void OperatorClient::require_allowed(const Question& question) {
  require_accepted();
  const wire::PublicKey key = cluster::Directory(directory_).operator_key().secret.public_key();
  if (const auto objection = host::objection_to(question, key, *cluster())) throw Error("{}", *objection);
}

void OperatorClient::require_any_node() {
  if (ask_any(host::AskStatus{}, kReachAnyWithin)) return;
  require_accepted();
  throw Error("{0}: no node answers. `harborline up --dir {0}` starts them", directory_.string());
}

std::map<NodeId, host::StatusReply> OperatorClient::statuses(Duration timeout) {
  return statuses_in(ask_all(host::AskStatus{}, timeout));
}

std::map<NodeId, host::StatusReply> OperatorClient::statuses(const std::vector<NodeId>& nodes,
                                                             Duration timeout) {
  return statuses_in(worker_->ask(nodes, host::AskStatus{}, timeout));
}

}  // namespace harborline::link
