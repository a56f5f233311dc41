#include "witnesses/losses.h"

namespace harborline::witnesses {

void Losses::place(SegmentId segment, Instant until) {
  Instant& known = placed_.try_emplace(segment, until).first->second;
  known = std::max(known, until);
}

void Losses::note_takeover(Instant now) {
  took_over_ = latest_ = now;
  relisted_by_ = std::max(relisted_by_, now + incomplete_for(recalled_listing_));
}

void Losses::note_rival(Instant now) {
  // The vehicles that it answers are not heard here, so how slow they were must last as long as the gap.
  recalled_listing_ = slowest_listing(now);
  relisted_by_ = now + incomplete_for(recalled_listing_);
}

void Losses::note_drop(Instant now) {
  latest_ = now;
  gap_until_ = std::max(gap_until_, now + incomplete_for(slowest_listing(now)));
}

Instant Losses::note_missed_turn(Instant now) {
  latest_ = now;
  return turns_until_ = std::max(turns_until_, now + incomplete_for(slowest_listing(now)));
}

Instant Losses::note_lost_views(Instant now) {
  latest_ = now;
  return now + listing_;
}

bool Losses::is_placed_in(SegmentId segment, Instant now) const {
  const auto found = placed_.find(segment);
  return found != placed_.end() && now < found->second;
}

Duration Losses::slowest_listing(Instant now) const {
  return std::max(listing_, now < relisted_by_ ? recalled_listing_ : Duration{});
}

}  // namespace harborline::witnesses
