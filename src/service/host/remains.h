// The flags, evidence, decisions and audit of a copy that a region has gone on without, on their way back
// into it.
#pragma once

#include "region/region.h"
#include "replica/environment.h"

namespace harborline::host {

// No page if the copy has none. The node's own rows bear out what the copy can't know to be committed.
std::vector<Bytes> remains_of(const replica::LostCopy& copy, const record::SharedRows& rows);

// At the leader. The member repeats them until all are stored, so nothing here need last.
class Remains {
 public:
  // Leaves out the records that `state` has.
  Remains(ByteView packed, const State& state);

  // For a node that has these rows.
  record::Rows rows(const record::SharedRows& known) const;
  // The node must have merged rows() by now. True once all of it is committed, and on the node's disk.
  bool merge_into(RegionId id, region::Region& region, const record::SharedRows& known, Now now) const;

 private:
  void add(const Key& key, ByteView value, bool is_sure, const State& state);
  void raise(VehicleId vehicle, FlagKey flag, FlagKind kind, record::Firmness firmness);
  record::Row beside(const record::Row& own, const record::Row& known) const;

  // The region has doubted its state since, so it may have committed and shown what the copy is unsure of.
  bool may_be_committed_ = false;
  record::Rows rows_;
  std::vector<std::pair<VehicleId, judge::Dossier>> dossiers_;
  std::map<Key, FlagEvidence> flags_;
  std::vector<FlagEvent> events_;
  std::map<VehicleId, std::vector<Original>> originals_;
  Changes audit_;
};

}  // namespace harborline::host
