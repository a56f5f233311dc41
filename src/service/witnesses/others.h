// What the other vehicles say one by one, where a track's sums are not enough. It is slow. Each answer is for
// the vehicle that the tracker has located last.
#pragma once

#include "model/evidence.h"
#include "sight/others.h"
#include "tracker/tracker.h"

namespace harborline::witnesses {

class Others final : public sight::Others {
 public:
  Others(tracker::Tracker& tracker, const tracker::View& view, Instant now)
      : tracker_(tracker), view_(view), now_(now) {}

  // As they are at the view's instant.
  std::vector<sight::Lister> listers_of(const sight::Look& look) const override;
  // One for each of the nearest other groups that is not down-weighted, likewise.
  std::vector<sight::Layout> layouts() const override;
  sight::Regard regard_of(const sight::Look& look) const override;
  std::optional<float> owned_sigma_m(const sight::Look& look) const override;
  VehicleId occupant_of(const sight::Look& look) const override {
    return tracker_.tracks()[look.slot].occupant;
  }

 private:
  tracker::Tracker& tracker_;
  const tracker::View& view_;
  Instant now_;
};

// The object's witnesses. Those that bear out such a flag come first.
std::vector<Testimony> testimonies(const tracker::Tracker& tracker, const sight::Look& look, FlagKind kind);

}  // namespace harborline::witnesses
