#pragma once

#include <deque>

#include "base/ids.h"
#include "base/state.h"

namespace harborline::replica {

// One version never names two states, and a state holds every commit of a lower version.
struct Version {
  Epoch epoch{};
  std::uint64_t sequence = 0;  // Counts the changes of the record.
  std::uint64_t round = 0;     // Counts those of the working state since, from 1. At 0 there is none.

  Version record() const { return {epoch, sequence}; }
  auto operator<=>(const Version&) const = default;
};

// A region's state in memory, with a short trail of the keys that changed, from which a replica that is a
// little behind gets only what it lacks. Parked dossiers that are not on the trail may be stubs.
class Copy {
 public:
  Copy() = default;
  Copy(Version version, State state);

  Version version() const { return version_; }
  const State& state() const { return state_; }

  void advance(Version to, const Changes& changes);
  // The trail goes on leading back to these versions, unless more keys change than the state has.
  void keep_trail_to(std::vector<Version> bases) { kept_ = std::move(bases); }
  // Becomes `whole`, and returns the changes that did it, so that a disk writes no more than those.
  Changes replace(Version to, Changes whole);

  // The keys that may differ from those of `base`, in order. Nothing if the trail doesn't lead back to it.
  std::optional<std::vector<Key>> keys_since(Version base) const;
  bool leads_back_to(Version base) const { return base == version_ || step_after(base) != trail_.end(); }
  std::vector<Key> all_keys() const;

  bool has_stubs() const { return stubs_ > 0; }
  bool has_parked_at_hand() const { return !at_hand_.empty(); }
  // The open flags of each parked dossier that has any.
  const std::map<VehicleId, std::uint32_t>& parked_flags() const { return parked_flags_; }
  // Makes stubs of all that may be.
  void shelve();
  // Puts back those that match their stubs.
  void fill(Changes found);

 private:
  struct Step {
    Version from;
    Version to;
    std::vector<Key> keys;
  };

  void shorten_trail();
  std::deque<Step>::const_iterator step_after(Version base) const;
  void note_parked(const Change& change, Version version);
  void count_flags(const Key& key, ByteView parked);

  Version version_;
  State state_;
  std::deque<Step> trail_;  // Oldest first.
  std::vector<Version> kept_;
  std::map<Key, Version> at_hand_;  // The parked dossiers that are no stubs, and the step that changed each.
  std::size_t stubs_ = 0;
  std::map<VehicleId, std::uint32_t> parked_flags_;
};

}  // namespace harborline::replica
