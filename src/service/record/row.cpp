#include "record/row.h"

#include <algorithm>
#include <utility>

namespace harborline::record {

Row::Row(std::vector<Entry> entries, Suspicion suspicion)
    : entries_(std::move(entries)), suspicion_(suspicion) {
  std::ranges::sort(entries_, std::greater{});
  const auto same_key = [](const Entry& one, const Entry& other) { return one.key == other.key; };
  entries_.erase(std::unique(entries_.begin(), entries_.end(), same_key), entries_.end());
  keep_within_bounds(kMostCleared);
}

bool Row::merge(const Row& other) {
  if (other == *this) return false;
  std::vector<Entry> both = entries_;
  both.insert(both.end(), other.entries_.begin(), other.entries_.end());
  const Row before = std::exchange(*this, Row(std::move(both), std::max(suspicion_, other.suspicion_)));
  return before != *this;
}

void Row::close(std::vector<Entry> entries) {
  std::uint32_t last = 0;
  for (const Entry& entry : entries_) last = std::max(last, entry.closing);
  for (Entry& entry : entries) entry.closing = std::max(last, last + 1);
  merge(Row(std::move(entries)));
}

const Entry* Row::find(FlagKey flag) const {
  const auto found = std::ranges::find(entries_, flag, &Entry::key);
  return found == entries_.end() ? nullptr : &*found;
}

std::size_t Row::open_count() const { return std::ranges::count_if(entries_, &Entry::is_open); }

bool Row::has_closed(FlagKey flag) const {
  const Entry* entry = find(flag);
  return entry != nullptr ? !entry->is_open() : is_before_all_closed(flag);
}

bool Row::is_before_all_closed(FlagKey flag) const {
  const auto is_later = [&](const Entry& entry) {
    return !entry.is_open() && entry.key.serial > flag.serial;
  };
  return std::ranges::count_if(entries_, is_later) >= std::ptrdiff_t{kMostClosed};
}

void Row::keep_within_bounds(std::size_t most_closed) {
  std::ranges::sort(entries_, std::greater{},
                    [](const Entry& entry) { return std::tuple(entry.closing, entry.firmness, entry.key); });
  // Those of one act are forgotten together, or a row would know of some flags of one number and not of
  // others.
  const auto closed_end = std::ranges::find_if(entries_, &Entry::is_open);
  if (closed_end - entries_.begin() > static_cast<std::ptrdiff_t>(most_closed)) {
    const std::uint32_t oldest = entries_[most_closed - 1].closing;
    const auto older =
        std::ranges::find_if(entries_, [=](const Entry& entry) { return entry.closing < oldest; });
    const auto most = static_cast<std::ptrdiff_t>(most_closed + kMostOpen);
    entries_.erase(entries_.begin() + std::min(older - entries_.begin(), most), closed_end);
  }

  // A flag that nothing holds is worked off or cleared no later than any that follows it. So its closing is
  // forgotten just when an old copy could no longer reopen it.
  std::vector<Entry> kept;
  std::size_t open = 0;
  for (const Entry& entry : entries_) {
    const bool is_outlived = entry.firmness <= Firmness::kOpen && entry.hold == HoldCause::kNone &&
                             is_before_all_closed(entry.key);
    if (!is_outlived && (!entry.is_open() || ++open <= kMostOpen)) kept.push_back(entry);
  }
  entries_.assign(kept.begin(), kept.end());
  entries_.shrink_to_fit();
  std::ranges::sort(entries_);
}

}  // namespace harborline::record
