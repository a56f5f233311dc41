#pragma once

#include <set>
#include <string>
#include <string_view>
#include <vector>

#include "base/spread.h"
#include "replica/disk.h"
#include "replica/membership.h"

namespace harborline::replica {

// A member's copy, as it is given up.
struct LostCopy {
  const State& state;
  const Changes& kept;    // The whole state that takes its place, if the member has been sent that.
  bool had_more = false;  // Than one last write, which may never have been committed.
  // The flags and decisions that it does not know to be committed. Nothing if that may be any.
  std::optional<std::set<Key>> unsure{};
  Epoch epoch{};  // Of its last write.
};

// What the registers ask of their surroundings. No call may re-enter them.
class Environment {
 public:
  virtual ~Environment() = default;

  // Ordered while a link lasts, and lost when it breaks.
  virtual void send(NodeId to, RegionId region, Bytes message) = 0;
  // Writes complete in order, each by a later call of Registers::synced or disk_failed.
  virtual void write(DiskWrite write) = 0;
  // Answered by a later call of Registers::on_read. Only a state with parked dossiers needs it.
  virtual void read(const DiskRead& /*read*/) {}
  virtual std::uint64_t random() = 0;
  // The nodes that should hold the region, best first: its leader, active followers, standbys and spares.
  virtual std::vector<NodeId> preferred_nodes(RegionId region) = 0;
  // The other nodes on which a replica may be rebuilt, and every node's zone.
  virtual const Layout& layout() {
    static const Layout none;
    return none;
  }
  // All of which these registers may have a replica, since a node of the panel keeps marks for each.
  virtual std::vector<RegionId> regions() { return {}; }
  // Such a node is gone for good, and so is its disk.
  virtual bool is_revoked(NodeId /*node*/) { return false; }
  // On an operator's word, the region has gone on in this epoch without some of its members.
  virtual Epoch fence(RegionId /*region*/) { return {}; }
  // Until it is, a leader here would fall silent and be deposed. So it takes over only when it is asked to.
  virtual bool is_ready_to_lead() { return true; }
  // Its own links keep it from serving, so the best placed member that answers is to lead, steady or not.
  virtual bool must_give_way(RegionId /*region*/) { return false; }
  // Its disk had not been written for some seconds when it started, so a vouch or a growth may have passed it
  // by.
  virtual bool was_long_away() { return false; }
  // Until then, an alarm that 0.7.0 has raised keeps weight from the region's vehicles.
  virtual bool has_format_of_rows() { return true; }
  // What must not be lost of it, in pages, the most precious first. Two pages may be joined.
  virtual std::vector<Bytes> remains_of(const LostCopy& /*copy*/) { return {}; }
  // At the leader, which is given them again and again until it returns true, since all of them are stored.
  virtual bool merge(RegionId /*region*/, ByteView /*remains*/) { return true; }
  // Something that an operator would want in the node's log.
  virtual void note(RegionId region, std::string_view event) = 0;
  // What notes and statuses call a node.
  virtual std::string node_name(NodeId node) { return "node " + std::to_string(raw(node)); }
};

}  // namespace harborline::replica
