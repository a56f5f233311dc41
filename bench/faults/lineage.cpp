#include "bench/faults/lineage.h"

#include <bit>

#include "base/codec.h"
#include "base/contains.h"
#include "replica/stubs.h"

namespace harborline::faults {
namespace {

// Longer than any fault, so that no leader still speaks of a version that is forgotten.
constexpr Duration kKeepFor = 60s;

}  // namespace

Lineage::Hashes Lineage::hash_of(const State& state) {
  Hashes hashes;
  for (const auto& [key, value] : state) {
    // A takeover that rests on a vouch adds these to the record, with no proposal.
    if (key.table == Table::kVouch || key == kDoubtKey) continue;
    const bool may_be_a_stub = key.table == Table::kParked && !replica::is_stub(key, value);
    const Hash of_key = (Hash{raw(key.table)} * 31 + key.id) * 31 + key.part;
    const Bytes entry = encode(may_be_a_stub ? mix(of_key, replica::stub_of(value)) : mix(of_key, value));
    Hash& hash = key.table == Table::kWorking ? hashes.working : hashes.record;
    hash = mix(hash, entry);
    if (key.table != Table::kWorking && key.table != Table::kPassedOver)
      hashes.hosts = mix(hashes.hosts, entry);
  }
  return hashes;
}

Lineage::Lineage(const World& world, RegionId region)
    : world_(world), region_(region), newest_(hash_of(world.first_state).record) {
  version(newest_) = {.disks = ~0U, .committed = true};
}

Lineage::Version& Lineage::version(Hash record) {
  if (world_.now() > next_pruning_) {
    next_pruning_ = world_.now() + 10s;
    std::erase_if(versions_, [this](const auto& entry) {
      return entry.first != newest_ && world_.now() - entry.second.first_seen > kKeepFor;
    });
  }
  return versions_.try_emplace(record, Version{world_.now()}).first->second;
}

void Lineage::synced(int machine, Hash record) { version(record).disks |= 1U << machine; }

void Lineage::proposed(Hash parent, Hashes state) {
  if (state.record != parent) version(state.record).parent = parent;
  working_.push_back(state.working);
}

void Lineage::drafted(Hash proposal, Hash record) {
  if (record != proposal) version(record).drafted_on = proposal;
}

void Lineage::took_over(Epoch epoch) {
  require(epochs_.insert(epoch).second, "one leader: r{} is served twice under epoch {}", raw(region_),
          raw(epoch));
}

bool Lineage::has_every_commit(Hashes state) {
  const Hash proposal = version(state.record).drafted_on.value_or(state.record);
  const auto builds_on_newest = [this](Hash record) {
    return record == newest_ || version(record).parent == newest_;
  };
  return (builds_on_newest(state.record) || builds_on_newest(proposal)) && contains(working_, state.working);
}

void Lineage::restart_from(Epoch epoch, Hashes state) {
  restarted_in_ = epoch;
  version(state.record).parent = newest_;
  working_.push_back(state.working);
  lost_at_ = world_.now();
}

bool Lineage::committed(Epoch epoch, Hashes state, std::optional<Duration> proposed_at, int quorum) {
  Version& claimed = version(state.record);
  require(std::popcount(claimed.disks) >= quorum,
          "commit, then use: r{} epoch {} committed a state that is not on {} disks", raw(region_),
          raw(epoch), quorum);
  if (epoch < newest_epoch_) {
    require(claimed.committed || epoch < restarted_in_,
            "no lost commit: r{} epoch {} committed a state that epoch {} does not build on", raw(region_),
            raw(epoch), raw(newest_epoch_));
    return false;
  }
  newest_epoch_ = epoch;
  const bool working_changed = follow_working_state(epoch, state.working, proposed_at);
  if (state.record == newest_) return working_changed;
  // A takeover commits a draft together with the proposal that it follows.
  const Hash proposal =
      proposed_at || claimed.parent == newest_ ? state.record : claimed.drafted_on.value_or(state.record);
  version(proposal).committed = true;
  require(proposal == newest_ || version(proposal).parent == newest_,
          "no lost commit: r{} epoch {} does not build on the last commit", raw(region_), raw(epoch));
  claimed.committed = true;
  newest_ = state.record;
  return true;
}

// A takeover hears from all but one of those that held the round, so it takes two losses.
bool Lineage::follow_working_state(Epoch epoch, Hash working, std::optional<Duration> proposed_at) {
  const auto losses =
      std::ranges::count_if(losses_, [this](const auto& loss) { return loss.second >= working_since_; });
  require(contains(working_, working) || losses >= 2,
          "working state: r{} epoch {} has lost a round that a quorum held", raw(region_), raw(epoch));
  if (!contains(working_, working)) lost_at_ = world_.now();
  working_since_ = proposed_at.value_or(working_since_);
  return std::exchange(working_, {working}).front() != working;
}

}  // namespace harborline::faults
