#include "check/breach.h"

#include <algorithm>

namespace harborline::check {

void Breaches::add(Breach kind, Instance instance) {
  Tally& tally = tallies_.at(raw(kind));
  ++tally.count;
  if (tally.instances.size() < kMaxInstances) tally.instances.push_back(std::move(instance));
}

void Breaches::merge(const Breaches& other) {
  for (std::size_t kind = 0; kind < tallies_.size(); ++kind) {
    Tally& ours = tallies_.at(kind);
    const Tally& theirs = other.tallies_.at(kind);
    ours.count += theirs.count;
    ours.instances.insert(ours.instances.end(), theirs.instances.begin(), theirs.instances.end());
    std::ranges::stable_sort(ours.instances, {}, &Instance::time);
    ours.instances.resize(std::min(ours.instances.size(), kMaxInstances));
  }
}

std::uint64_t Breaches::of_promise(int promise) const {
  std::uint64_t count = 0;
  for (std::size_t kind = 0; kind < tallies_.size(); ++kind)
    if (kBreachKinds.at(kind).promise == promise) count += tallies_.at(kind).count;
  return count;
}

bool Breaches::any() const {
  return std::ranges::any_of(tallies_, [](const Tally& tally) { return tally.count > 0; });
}

}  // namespace harborline::check
