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
// little behind gets only what it lacks.
class Copy {
 public:
  Copy() = default;
  Copy(Version version, State state) : version_(version), state_(std::move(state)) {}

  Version version() const { return version_; }
  const State& state() const { return state_; }

  void advance(Version to, const Changes& changes);
  // The trail goes on leading back to these versions, unless more keys change than the state has.
  void keep_trail_to(std::vector<Version> bases) { kept_ = std::move(bases); }
  // Becomes `whole`, and returns the changes that did it, so that a disk writes no more than those.
  Changes replace(Version to, Changes whole);

  // The keys that may differ from those of `base`, in order. Nothing if the trail doesn't lead back to it.
  std::optional<std::vector<Key>> keys_since(Version base) const;
  std::vector<Key> all_keys() const;
  std::vector<Key> working_keys() const;

 private:
  struct Step {
    Version from;
    Version to;
    std::vector<Key> keys;
  };

  void shorten_trail();

  Version version_;
  State state_;
  std::deque<Step> trail_;  // Oldest first.
  std::vector<Version> kept_;
};

}  // namespace harborline::replica
