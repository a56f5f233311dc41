// A member's last write may be a commit that other disks have lost, or a proposal that never completed. Its
// flags and its falls of trust are a leader's true judgements either way, so each holder takes them in.
#pragma once

#include <set>

#include "base/state.h"
#include "model/evidence.h"
#include "region/salvage.pb.h"
#include "trust/dossier.h"

namespace harborline::region {

// Empty if the state holds no dossier.
Bytes salvage_from(const State& state);

// Returns whether the stamp has changed. It does not when the same part comes again.
bool absorb(const pb::Salvage::Part& part, trust::Dossier& dossier);
// The records of the flags that this would bring.
std::vector<FlagEvidence> flags_new_to(const trust::Dossier& dossier, const pb::Salvage::Part& part);

// A leader's side. The member repeats its salvage until all of it is stored, so nothing here need last.
class Salvages {
 public:
  // True once every part is settled. The others become due.
  bool take(ByteView salvage);
  bool has_due() const { return !due_.empty(); }
  // A round's worth, for their holders.
  std::vector<pb::Salvage::Part> take_due();
  void settle(const pb::Salvage::Part& part) { settled_.insert(name_of(part)); }

 private:
  using Name = std::pair<std::uint64_t, std::string>;

  static Name name_of(const pb::Salvage::Part& part) { return {part.vehicle(), part.dossier()}; }

  std::map<Name, pb::Salvage::Part> due_;
  std::set<Name> settled_;
};

}  // namespace harborline::region
