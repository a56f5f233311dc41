#pragma once

#include <atomic>
#include <functional>
#include <map>

#include "cluster/directory.h"
#include "host/operator_messages.h"
#include "link/cluster_exchange.h"
#include "link/row_leveller.h"

namespace harborline::link {

using Question = decltype(host::OperatorRequest::body);
using Reply = decltype(host::OperatorReply::body);

inline constexpr std::string_view kShutOut =
    "the nodes are running, but refuse this operator's key. It has been revoked, and `harborline operators "
    "add` "
    "makes a new one, or else they run another release than this program";

// An operator's links to a cluster's nodes, kept by a thread of its own. It reconnects by itself, learns
// newer cluster files from the nodes, stores them in the directory and passes on its own. An administrator's
// does the same with rows. A node that is dead or paused holds up nothing but the questions put to it. Safe
// across threads.
class OperatorClient {
 public:
  // With `only` empty, it talks to every node, those added later too. It returns with the newest cluster file
  // that most of them have, or that any has if most are silent.
  explicit OperatorClient(const cluster::Directory& directory, std::vector<NodeId> only = {});
  ~OperatorClient();

  // The newest that it has seen, which is at least as new as that of any node whose answer it has returned.
  std::shared_ptr<const cluster::Cluster> cluster() const { return file().cluster; }
  cluster::ClusterFile file() const;
  // Joins it with its own, as if a node had sent it.
  void adopt(const cluster::ClusterFile& file);
  // Whether a node is fetching the file from here.
  bool is_sending_file();
  // What each node with a link has last said of its cluster file.
  std::map<NodeId, Announcement> announcements();

  // Subscribes at every node, now and after each reconnection, so the feed follows failovers. It returns once
  // the nodes within reach have the subscription, or after `timeout`. A later call replaces it.
  //
  // `on_record` runs on the client's thread until the client is destroyed, and must not call the client.
  // While it runs, nothing is read, and nodes drop the scenes that they can't send. Flags and their events
  // may come more than once.
  void subscribe(host::Subscribe subscription, std::function<void(NodeId, Record&&)> on_record,
                 Duration timeout = 2s);
  // The same, for all that a subscription brings, reports included.
  void follow(host::Subscribe subscription, std::function<void(NodeId, Reply&&)> on_feed,
              Duration timeout = 2s);

  // What to do about a node that sends nothing for a few seconds, though there is time left.
  enum class Stall : std::uint8_t { kWaitOut, kGiveUp };
  // One reply or, to AskStatus and AskFlags, one from each of the node's lanes. Empty if the node refused the
  // link, lost it, or did not answer in time.
  std::vector<Reply> ask(NodeId node, const Question& question, Duration timeout,
                         Stall stall = Stall::kWaitOut);
  // Asks all at once. Nodes that gave no answer are left out.
  std::map<NodeId, std::vector<Reply>> ask_all(const Question& question, Duration timeout);
  // Asks one node after another until one replies. The question must be safe to repeat. A decision on
  // a flag goes first to the node that replied last, and its refusal says so if another may still have it.
  std::optional<Reply> ask_any(const Question& question, Duration timeout);
  // Whether a node has ever shown that this operator's key is revoked or, at the last try, some node refused
  // it and none accepted it.
  bool is_shut_out();
  // Throws Error if so.
  void require_accepted();
  // Throws Error if nodes would refuse this to its operator.
  void require_allowed(const Question& question);
  // Throws Error unless some node answers within a few seconds.
  void require_any_node();
  // ask_all(AskStatus), with each node's lanes joined.
  std::map<NodeId, host::StatusReply> statuses(Duration timeout);
  std::map<NodeId, host::StatusReply> statuses(const std::vector<NodeId>& nodes, Duration timeout);
  // Merges the rows of the nodes that gave these statuses, and `more`. An administrator then gives each node
  // what it lacks. Each question may take `timeout`.
  LevelRows level_rows(const std::map<NodeId, host::StatusReply>& statuses, Duration timeout,
                       const record::Rows& more = {});
  // Why the link to the node failed. Empty if it has not.
  std::string last_failure(NodeId node);

 private:
  class Worker;
  std::filesystem::path directory_;
  std::unique_ptr<Worker> worker_;
  std::atomic<NodeId> last_to_answer_{};  // Of those that ask_any has asked.
};

}  // namespace harborline::link
