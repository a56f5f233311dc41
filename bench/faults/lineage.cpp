#include "bench/faults/lineage.h"

#include <bit>

namespace harborline::faults {
namespace {

// Longer than any fault, so that no leader still speaks of a version that is forgotten.
constexpr Duration kKeepFor = 60s;

}  // namespace

Lineage::Hash Lineage::hash_of(const State& state) {
  Hash hash = 0;
  for (const auto& [key, value] : state)
    hash = mix(((hash + raw(key.table)) * 31 + key.id) * 31 + key.part, value);
  return hash;
}

Lineage::Lineage(const World& world, RegionId region) : world_(world), region_(region), newest_(hash_of({})) {
  version(newest_) = {.disks = ~0U, .committed = true};
}

Lineage::Version& Lineage::version(Hash state) {
  if (world_.now() > next_pruning_) {
    next_pruning_ = world_.now() + 10s;
    std::erase_if(versions_, [this](const auto& entry) {
      return entry.first != newest_ && world_.now() - entry.second.first_seen > kKeepFor;
    });
  }
  return versions_.try_emplace(state, Version{world_.now()}).first->second;
}

void Lineage::synced(int machine, Hash state) { version(state).disks |= 1U << machine; }

void Lineage::proposed(Hash parent, Hash state) {
  if (state != parent) version(state).parent = parent;
}

void Lineage::took_over(Epoch epoch) {
  require(epochs_.insert(epoch).second, "one leader: r{} is served twice under epoch {}", raw(region_),
          raw(epoch));
}

bool Lineage::committed(Epoch epoch, Hash state) {
  Version& claimed = version(state);
  require(std::popcount(claimed.disks) >= 2,
          "commit, then use: r{} epoch {} committed a state that is not on two disks", raw(region_),
          raw(epoch));
  if (epoch < newest_epoch_) {
    require(claimed.committed,
            "no lost commit: r{} epoch {} committed a state that epoch {} does not build on", raw(region_),
            raw(epoch), raw(newest_epoch_));
    return false;
  }
  newest_epoch_ = epoch;
  if (state == newest_) return false;
  require(claimed.parent == newest_, "no lost commit: r{} epoch {} does not build on the last commit",
          raw(region_), raw(epoch));
  claimed.committed = true;
  newest_ = state;
  return true;
}

}  // namespace harborline::faults
