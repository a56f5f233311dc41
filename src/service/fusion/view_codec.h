// A view as it travels to a neighbour, cropped to what that tracks.
#pragma once

#include "base/bytes.h"
#include "city/area.h"
#include "tracker/view.h"

namespace harborline::fusion {

// Packs a view once, for however many neighbours. A thread may use only its latest.
class ViewWriter {
 public:
  explicit ViewWriter(const tracker::View& view) : view_(view) {}
  // Appends the claims and misses that fall in `area`. False, with nothing appended, if none does.
  bool write(const Area& area, Bytes& out);

 private:
  struct Rows;

  Rows& place_rows();
  void pack_rows();

  const tracker::View& view_;
  Rows* rows_ = nullptr;
  Bounds bounds_;
  std::vector<std::uint16_t> extensive_;  // The claims that concern more than the area of their centres.
  bool is_packed_ = false;
};

inline bool write_view(const tracker::View& view, const Area& area, Bytes& out) {
  return ViewWriter(view).write(area, out);
}
// False if the bytes are malformed.
bool read_view(VehicleId vehicle, GroupId group, Instant measured, ByteView bytes, tracker::View& view);

}  // namespace harborline::fusion
