#pragma once

#include "bench/faults/network.h"
#include "bench/faults/referee.h"

namespace harborline::faults {

// One node: the real hosts, one to a lane, over a simulated process, disk and clocks.
class Machine final : public Station {
 public:
  struct Ties {
    World& world;
    Network& network;
    Ledger& ledger;
    Referee& referee;
  };

  using Disk = std::map<RegionId, replica::StoredReplica>;

  struct Backup {
    Disk replicas;
    record::Rows rows;
  };

  enum class Crash : std::uint8_t { kKill, kPowerLoss };

  // A crash in the middle of a host's call, just before one of its writes or sends.
  struct Trap {
    std::optional<Table> after_writing;  // The countdown waits for a write to this table.
    int countdown = 0;
    Crash crash{};
    Duration downtime{};
    Duration expires{};
  };

  Machine(Ties ties, std::shared_ptr<const cluster::Cluster> cluster);
  ~Machine() override;

  // With a disk that it can't read, it has no replicas, and its disk counts as failed.
  void start(bool reads_disk = true);
  // A kill keeps some unfinished writes, and a power loss may keep none.
  void crash(Crash crash, std::optional<Duration> downtime);
  void set_trap(const Trap& trap) { trap_ = trap; }
  void pause(Duration span);
  void retire();
  void fail_disk();
  void set_disk_delay(Duration delay) { disk_delay_ = delay; }
  // Its lanes get a turn only this much later, so reports queue up, go unjudged and are shed.
  void set_overload(Duration wait) { overload_ = wait; }
  void set_clock_error(Duration error) { clocks_.error = error; }
  void adopt(std::shared_ptr<const cluster::Cluster> cluster);
  void ask(const host::OperatorRequest& request);

  int number() const { return number_; }
  bool running() const { return running_; }
  bool all_synced() const;
  // No write that is under way changes a region's record. Even a sleeping region writes other things.
  bool records_synced() const;
  // What outlasts a kill.
  const Disk& disk() const { return disk_; }
  const record::Rows& stored_rows() const { return stored_rows_; }
  Backup backup() const { return {disk_, stored_rows_}; }
  // Only while the machine is down.
  void replace_disk(Disk disk, record::Rows rows = {});
  // Nothing if it is down, or has no replica of the region.
  std::optional<replica::ReplicaStatus> status(RegionId region) const;

 private:
  class Lane;
  using Input = std::function<void(host::Host&, Now)>;

  void on_datagram(int from, Bytes datagram) override;
  void on_message(int from, RegionId region, Bytes&& message) override;
  void on_link_lost(int peer) override;

  Lane& lane_of(RegionId region) const { return *lanes_[raw(region) % lanes_.size()]; }
  // Runs the action after `wait`, unless the process has ended by then.
  void while_running(Duration wait, std::function<void()> action);
  void give(Lane& lane, Input input);
  void give_all(const Input& input);
  void resume();
  void call(Lane& lane, const Input& input);
  void wake(Lane& lane, Duration wait);
  // False if the process is dead, perhaps by a trap that this output springs.
  bool may_output();
  void write(Lane& lane, replica::DiskWrite write);
  void read(Lane& lane, const replica::DiskRead& read);
  void begin_sync(Lane& lane);
  void store_rows();
  void store(Lane& lane, std::size_t writes);

  Ties ties_;
  int number_;
  std::shared_ptr<const cluster::Cluster> cluster_;
  Clocks clocks_;
  Disk disk_;
  record::Rows stored_rows_;
  std::shared_ptr<record::SharedRows> rows_;
  Duration disk_delay_ = 1ms;
  Duration wake_delay_;
  Duration overload_{};
  std::vector<std::unique_ptr<Lane>> lanes_;

  bool running_ = false;
  std::uint64_t life_ = 0;
  bool disk_failed_ = false;
  std::optional<Duration> paused_until_;
  std::vector<std::pair<Lane*, Input>> backlog_;
  std::optional<Trap> trap_;
};

}  // namespace harborline::faults
