#include "replica/copy.h"

#include "base/contains.h"
#include "replica/disk.h"
#include "replica/stubs.h"

namespace harborline::replica {
namespace {

// Twice what a standby lags by. A longer trail spares more whole transfers, at 24 bytes a changed key.
constexpr std::size_t kTrailSteps = 64;

void sort_once_each(std::vector<Key>& keys) {
  std::ranges::sort(keys);
  keys.erase(std::unique(keys.begin(), keys.end()), keys.end());
}

}  // namespace

Copy::Copy(Version version, State state) : version_(version), state_(std::move(state)) {
  for (const auto& [key, value] : entries_of(state_, Table::kParked)) {
    count_flags(key, value);
    if (is_stub(key, value)) {
      ++stubs_;
    } else {
      at_hand_.emplace_hint(at_hand_.end(), key, Version{});
    }
  }
}

void Copy::advance(Version to, const Changes& changes) {
  for (const Change& change : changes) {
    if (change.key.table == Table::kParked) note_parked(change, to);
    apply_change(change, state_);
  }
  if (trail_.size() == kTrailSteps) shorten_trail();
  Step& step = trail_.emplace_back(Step{version_, to, std::vector<Key>(changes.size())});
  std::ranges::transform(changes, step.keys.begin(), &Change::key);
  version_ = to;
}

// The oldest step that begins at no kept version is dropped, or joins the one before it.
void Copy::shorten_trail() {
  const auto step =
      std::ranges::find_if(trail_, [this](const Step& one) { return !contains(kept_, one.from); });
  if (step == trail_.begin() || step == trail_.end() || trail_.front().keys.size() > state_.size())
    return trail_.pop_front();
  Step& joined = *std::prev(step);
  joined.to = step->to;
  joined.keys.insert(joined.keys.end(), step->keys.begin(), step->keys.end());
  sort_once_each(joined.keys);
  trail_.erase(step);
}

Changes Copy::replace(Version to, Changes whole) {
  State next;
  apply_changes(std::move(whole), next);
  Changes difference;
  for (const auto& [key, value] : state_) {
    if (!next.contains(key)) difference.push_back({key, std::nullopt});
  }
  for (const auto& [key, value] : next) {
    const auto old = state_.find(key);
    if (old == state_.end() ||
        (is_stub(key, old->second) ? old->second != stub_of(value) : old->second != value))
      difference.push_back({key, value});
  }
  *this = Copy(to, std::move(next));
  return difference;
}

std::deque<Copy::Step>::const_iterator Copy::step_after(Version base) const {
  for (auto step = trail_.rbegin(); step != trail_.rend(); ++step) {
    // A step may span several commits. One leader wrote each epoch, so its earlier versions are ancestors.
    const bool within =
        base > step->from && base < step->to && base.epoch == step->to.epoch && base.round > 0;
    if (base == step->from || within) return std::prev(step.base());
  }
  return trail_.end();
}

std::optional<std::vector<Key>> Copy::keys_since(Version base) const {
  if (!leads_back_to(base)) return std::nullopt;
  std::vector<Key> keys;
  if (base == version_) return keys;
  for (auto step = step_after(base); step != trail_.end(); ++step)
    keys.insert(keys.end(), step->keys.begin(), step->keys.end());
  sort_once_each(keys);
  return keys;
}

std::vector<Key> Copy::all_keys() const {
  std::vector<Key> keys(state_.size());
  std::ranges::transform(state_, keys.begin(), &State::value_type::first);
  return keys;
}

void Copy::note_parked(const Change& change, Version version) {
  if (at_hand_.erase(change.key) == 0 && state_.contains(change.key)) --stubs_;
  if (change.value) at_hand_[change.key] = version;
  count_flags(change.key, change.value ? *change.value : ByteView{});
}

void Copy::count_flags(const Key& key, ByteView parked) {
  parked_flags_.erase(VehicleId{key.id});
  if (const std::uint8_t count = open_flags_in(parked)) parked_flags_[VehicleId{key.id}] = count;
}

void Copy::shelve() {
  const Version before_trail = trail_.empty() ? version_ : trail_.front().from;
  std::erase_if(at_hand_, [&](const auto& entry) {
    if (entry.second > before_trail) return false;
    Bytes& value = state_.at(entry.first);
    value = stub_of(value);
    ++stubs_;
    return true;
  });
}

void Copy::fill(Changes found) {
  for (Change& change : found) {
    const auto entry = state_.find(change.key);
    if (!change.value || entry == state_.end() || entry->second != stub_of(*change.value)) continue;
    entry->second = std::move(*change.value);
    at_hand_[change.key] = {};
    --stubs_;
  }
}

}  // namespace harborline::replica
