#include "check/shared_key_sample.h"

#include <algorithm>

namespace harborline::check {

bool SharedKeySample::add(std::uint64_t hashed_key, std::uint32_t value) {
  if (entries_.size() == kMaxKeys && hashed_key > entries_.back().first) return true;
  const auto entry = std::ranges::lower_bound(entries_, std::pair{hashed_key, std::uint32_t{0}});
  if (entry != entries_.end() && entry->first == hashed_key) return entry->second == value;
  entries_.insert(entry, {hashed_key, value});
  if (entries_.size() > kMaxKeys) entries_.pop_back();
  return true;
}

std::size_t SharedKeySample::merge(const SharedKeySample& other) {
  std::size_t differing = 0;
  for (const auto& [key, value] : other.entries_) differing += add(key, value) ? 0 : 1;
  return differing;
}

}  // namespace harborline::check
