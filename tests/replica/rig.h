// A few nodes that share one region, over a simulated network, disks and clock.
#pragma once

#include <functional>
#include <random>
#include <set>

#include "replica/registers.h"

namespace harborline::replica {

inline constexpr RegionId kRegion{7};

// Each leader proposes every 100 ms, as a host does, and the rig fails the test if a commit is ever lost or
// an epoch has two leaders. Nodes are numbered from 0, and the first are the founders.
class Rig {
 public:
  struct Traffic {
    std::size_t messages = 0;
    std::size_t bytes = 0;
    std::size_t writes = 0;
    std::size_t written_bytes = 0;
  };

  // Returns once a leader serves.
  explicit Rig(int nodes = 3, std::uint64_t seed = 1, int founders = kMembers);
  ~Rig();

  void run(Duration span);
  // How long it took, or `limit` if it never happened.
  Duration run_until(const std::function<bool()>& done, Duration limit);
  Duration run_until_led_by(int node, Duration limit = 10s);

  // Its peers' links break, as when a process dies. Unfinished writes are lost.
  void kill(int node);
  // Nobody is told.
  void cut_power(int node);
  void start(int node);
  // It reads nothing, and its disk counts as failed.
  void start_unreadable(int node);
  void pause(int node);
  void resume(int node);
  void block(int from, int to) { blocked_.insert({from, to}); }
  void isolate(int node);
  void heal() { blocked_.clear(); }
  void fail_disk(int node);
  void set_sync_time(int node, Duration time);
  void prefer(const std::vector<int>& nodes);
  // Lists every node as active, so that they have a panel, and runs until the region has its charter.
  void seat_panel();
  // Added to the next proposal.
  void put(Key key, std::optional<Bytes> value) { extra_.push_back({key, std::move(value)}); }

  Registers& at(int node);
  std::optional<StoredReplica>& disk(int node);
  bool is_up(int node) const;
  bool is_paused(int node) const;
  bool has_failed_disk(int node) const;
  // Of a node that has a replica.
  ReplicaStatus status(int node) { return at(node).status(now_).at(0); }
  bool has_replica(int node) { return at(node).route(kRegion).has_value(); }
  // The running node that serves the highest epoch and has committed lately.
  std::optional<int> leader();
  std::set<int> members();
  std::uint32_t epoch() const { return leaders_.empty() ? 0 : raw(leaders_.rbegin()->first); }
  std::size_t commits() const { return commits_; }
  Instant now() const { return now_; }
  std::uint64_t draw(std::uint64_t below) { return random_() % below; }
  // No two parts are alike, so no slice of a copy stands for another.
  Bytes noise(std::size_t bytes);

  bool idle = false;               // Leaders propose nothing but heartbeats.
  bool asleep = false;             // They propose nothing at all.
  std::uint64_t held_percent = 0;  // Of proposals, those that change working state alone.
  bool expects_loss = false;
  bool has_old_disk = false;  // So a restart by a majority may lack commits. No other takeover may.
  std::set<Epoch> restarts_by_majority;
  int restarts_with_loss = 0;
  bool clients_complain = false;  // Every node is told every 5 ms that the leader doesn't answer.
  std::uint64_t loss_percent = 0;
  Duration jitter{};                                 // Reorders messages, and repeats a few.
  std::map<int, std::size_t> bytes_per_second_to;    // Messages to such a node wait in line.
  std::map<int, std::size_t> bytes_per_second_from;  // For each of its links.
  std::map<int, Duration> distance;                  // Added to each message to or from such a node.
  Traffic traffic;
  Layout layout;
  std::set<int> revoked;
  Epoch fence{};
  std::map<int, std::vector<NodeId>>
      old_files;  // The preferred nodes, for those that have an old cluster file.
  bool is_upgraded = true;
  bool merges = true;  // Leaders take remains, which are every flag and dossier of a state.
  bool long_away = false;
  std::map<int, State> set_aside;  // By node, the copies that it has kept aside.
  Duration longest_leaderless{};
  std::function<void(int from, int to, const Bytes& message)> on_send;

 private:
  class Node;

  void at_time(Instant time, std::function<void()> event) { events_.emplace(time, std::move(event)); }
  void carry(int from, int to, const Bytes& message);
  // Runs `input` on the node's current process: now, or once it resumes.
  void give(int node, const std::function<void(Registers&)>& input);
  void host(Node& node);
  void check_new_leader(Node& node, Epoch epoch);
  void step();
  void stop(int node);

  std::mt19937_64 random_;
  Instant now_{1h};
  Instant last_led_;
  std::multimap<Instant, std::function<void()>> events_;
  std::vector<std::unique_ptr<Node>> nodes_;
  std::vector<NodeId> preferred_;
  std::set<std::pair<int, int>> blocked_;
  std::map<int, Instant> link_busy_until_;
  std::map<std::pair<int, int>, Instant> uplink_busy_until_;
  Changes extra_;

  // Each proposal stores its own number, and has the one that it overwrote as its parent.
  struct Proposal {
    std::size_t parent = 0;
    Epoch epoch{};
    State state;
  };
  bool descends(std::size_t proposal, std::size_t ancestor) const;
  std::vector<Proposal> proposals_{1};
  std::size_t last_committed_ = 0;
  // Each also stores a rising number in working state, which one power cut must not set back.
  std::size_t rounds_ = 0;
  std::size_t committed_round_ = 0;
  std::size_t commits_ = 0;
  std::map<Epoch, int> leaders_;
};

}  // namespace harborline::replica
