// A thinned list gives an object only when ETSI's CPM rules demand it, so its last sighting stands until
// then.
#pragma once

#include "sight/examination.h"
#include "tracker/tracker.h"

namespace harborline::intake {

// The rules demand a person again after the first, and any other object after the second.
inline constexpr float kRelistedPersonS = 0.5F;
inline constexpr float kRelistedS = 1;
// How long after it is due a listing may come.
inline constexpr Duration kLate = 150ms;
// For this long at most, a thinned list may leave out an object that it has given.
inline constexpr Duration kSightingStands = 1s + kLate;

// After which the rules demand the object again.
Duration relisted_after(ObjectClass kind, Vec2 velocity);
// Whether the track goes on, and the view that was located last has no claim on it.
inline bool is_omitted(tracker::Subject subject, const tracker::Tracker& tracker) {
  return tracker.tracks().holds(subject.slot, subject.generation) &&
         tracker.matches().claim_on(subject.slot) < 0;
}
// Adds those of its sender's last votes that still stand to the view that was located last.
void add_standing_sightings(tracker::View& view, tracker::Tracker& tracker);
// A sighting that has been carried on, out of its sender's range or field of view, does not show that the
// sender sees there.
void forget_what_has_passed(sight::Examination& examination, const tracker::View& view);
// A view that casts no votes has these sightings, and no later report need list them for a while.
void keep_shown(const tracker::View& view, tracker::Tracks& tracks);

// Which of a sender's earlier sightings may stand.
class Thinning {
 public:
  // A report that came after a later one, as by a second gateway. What it lists stands as of its date.
  void note_overtaken(const tracker::View& view, const tracker::Tracks& tracks);
  // Whether the next view may be shifted as the last one needed, which came after that gap. Its standing
  // sightings would then be void, and its omissions excused. So a thinned list must have needed that for as
  // long as they stand.
  bool take_mending(bool needed, bool thinned, Duration gap);
  bool is_void() const { return voided_; }
  // Adds them to a thinned view from the sender itself.
  void complete(tracker::View& view, tracker::Tracker& tracker);

 private:
  struct Overtaken : tracker::Subject {
    tracker::Claim claim;
    Instant seen;
  };

  void add_overtaken(tracker::View& view, tracker::Tracker& tracker);

  bool voided_ = false;               // No sighting of the last view stands.
  Duration astray_{};                 // For which its views have lately needed a shift.
  std::vector<Overtaken> overtaken_;  // Since the latest view.
};

}  // namespace harborline::intake
