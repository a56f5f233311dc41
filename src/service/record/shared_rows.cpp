#include "record/shared_rows.h"

namespace harborline::record {

Rows SharedRows::merge(const Rows& rows, bool is_one_page_of_more) {
  const std::scoped_lock lock(mutex_);
  Rows changed = table_.merge(rows);
  if (changed.empty()) return changed;
  is_filling_ = is_one_page_of_more;
  ++revision_;
  for (const auto& [vehicle, row] : changed) changed_in_[vehicle] = revision_;
  return changed;
}

Row SharedRows::find(VehicleId vehicle) const {
  const std::scoped_lock lock(mutex_);
  return table_.find(vehicle);
}

SharedRows::Unstored SharedRows::unstored() const {
  const std::scoped_lock lock(mutex_);
  Unstored unstored{.revision = revision_};
  for (const auto& [vehicle, revision] : changed_in_) unstored.rows[vehicle] = table_.find(vehicle);
  return unstored;
}

void SharedRows::note_stored(std::uint64_t revision) {
  const std::scoped_lock lock(mutex_);
  std::erase_if(changed_in_, [revision](const auto& entry) { return entry.second <= revision; });
  stored_ = revision;
}

}  // namespace harborline::record
