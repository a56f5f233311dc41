#include "region/archive.h"

#include <algorithm>
#include <utility>

#include "schema/stored_flags.h"

namespace harborline::region {
namespace {

// More keeps a longer history, and makes a new replica's catching up longer. A clip is up to 8 KB.
constexpr std::size_t kMostClips = 256;
constexpr std::size_t kMostRecords = 8192;

Key key_of(const FlagRecord& flag) { return Archive::flag_key(flag.vehicle, flag.serial); }
Key key_of(const FlagEvent& clearance) {
  return {Table::kClearance, raw(clearance.vehicle), clearance.serial};
}

template <class Item>
void drop_oldest(std::deque<Item>& items, Changes& out) {
  for (; items.size() > kMostRecords; items.pop_front()) out.push_back({key_of(items.front()), std::nullopt});
}

}  // namespace

Archive::Archive(const State& committed) {
  for (const auto& [key, value] : committed) {
    if (key.table == Table::kFlag) {
      if (auto evidence = schema::read_flag(key, value)) flags_.push_back(std::move(evidence->flag));
    } else if (key.table == Table::kClearance) {
      if (auto clearance = schema::read_flag_event(key, value)) clearances_.push_back(std::move(*clearance));
    }
  }
  const auto earlier = [](const auto& a, const auto& b) { return a.time < b.time; };
  std::stable_sort(flags_.begin(), flags_.end(), earlier);
  std::stable_sort(clearances_.begin(), clearances_.end(), earlier);
}

void Archive::prepare_commit(WallTime now, Changes& out) {
  for (FlagEvidence& evidence : std::exchange(new_flags_, {})) {
    evidence.flag.time = now;
    out.push_back({key_of(evidence.flag), schema::stored(evidence)});
    const std::size_t position = flags_.size() + proposed_flags_.size();
    if (position >= kMostClips && position - kMostClips < flags_.size()) {
      const FlagRecord& old = flags_[position - kMostClips];
      out.push_back({key_of(old), schema::stored(FlagEvidence{.flag = old})});
    }
    proposed_flags_.push_back(std::move(evidence.flag));
  }
  proposed_clearances_ = std::exchange(new_clearances_, {});
  for (const FlagEvent& clearance : proposed_clearances_)
    out.push_back({key_of(clearance), schema::stored(clearance)});
  drop_oldest(flags_, out);
  drop_oldest(clearances_, out);
}

std::vector<FlagRecord> Archive::committed() {
  for (FlagEvent& clearance : std::exchange(proposed_clearances_, {}))
    clearances_.push_back(std::move(clearance));
  flags_.insert(flags_.end(), proposed_flags_.begin(), proposed_flags_.end());
  return std::exchange(proposed_flags_, {});
}

}  // namespace harborline::region
