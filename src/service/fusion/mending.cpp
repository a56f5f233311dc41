#include "fusion/mending.h"

#include "judge/misfit.h"

namespace harborline::fusion {
namespace {

// The witnesses that a view was mended by may have been the ones out of place, so the groups keep taking
// sides.
bool is_still_outnumbered(const tracker::View& view, const sight::Others& others) {
  judge::Misfit misfit;
  for (const tracker::Claim& claim : view.claims) {
    misfit.own.push_back(claim.position - view.alignment.shift);
    misfit.mended.push_back(claim.position);
  }
  return outnumbered_by(misfit, others.layouts()) > 0;
}

}  // namespace

judge::Alignment next_alignment(const tracker::View& view, const sight::Examination& examination,
                                const sight::Others& others, const judge::Mending& mending, bool sampled) {
  const auto& [shift, turn_rad, lead_s] = view.alignment;
  if (mending.shift && norm(shift + *mending.shift) <= tracker::kMostMendedM) return {shift + *mending.shift};
  const bool polled = view.alignment.is_mended() && sampled && examination.fit.close >= judge::kLeastAstray;
  if (mending.misfits || (polled && !is_still_outnumbered(view, others))) return {};
  return {shift, turn_rad, lead_s};
}

}  // namespace harborline::fusion
