// Who is for each object, against it, and unheard. Scenes' marks, objects' status and the judge all ask here.
#pragma once

#include "sight/examination.h"
#include "witnesses/absentees.h"
#include "witnesses/hearings.h"
#include "witnesses/losses.h"
#include "witnesses/silences.h"

namespace harborline::witnesses {

// The question of whether anybody was at a place unheard.
struct Inquest {
  Vec2 place;
  Instant since;
  bool had_absentees = false;  // Some that are known of could have been there.
};

// The witnesses that a track's tally counts may be a minority. So a region keeps a roll of all that it has
// lately heard or expects, and counts for each side of a question those who are not in the tallies and could
// be:
//
// - LastWords: one whose votes have lapsed, or came too late, stands by them.
// - Hearings: one that has not reported since a track began could still deny it.
// - Silences: one that has stopped may have seen that a track was not there.
// - Absentees: one that a known fault keeps away could say anything within its range.
//
// None of them has weight. They can only keep a question open.
class Witnesses final : public tracker::RollCall, public sight::Unheard {
 public:
  // Both must outlive it.
  Witnesses(tracker::Tracker& tracker, const Area& ground);

  Roll& roll() { return roll_; }
  Absentees& absentees() { return absentees_; }
  Losses& losses() { return losses_; }

  // ---- A report

  // Counts the lapsed votes that may judge a view that was held up, and aligns and matches it. True if some
  // are too old for it to be convicted by.
  bool locate(tracker::View& view, bool searching, Instant now);
  // A report that somebody judges is about to replace its sender's last word.
  void take_back(VehicleId vehicle, const intake::Omissions& omissions, Instant now);
  // It has become the votes of the voter that was located last. With `late`, they would have weight had they
  // come sooner.
  void note_votes(const intake::Omissions& omissions, bool late, Instant now);
  // A report that nobody judges denies nothing, so it can't stand in for the last one that was judged.
  void keep_last_word(VehicleId vehicle);
  // If only a fault keeps its sender from being judged, takes the view that was located last to deny all that
  // it lacks within that range. It then keeps its voice.
  bool presume_denials(tracker::View& view, const intake::Omissions& omissions, float range_m) const;
  // It is down-weighted, and has nothing to say.
  void dismiss(VehicleId vehicle);

  // ---- Faults. Losses says what each is.

  void note_takeover(Instant now);
  void note_rival(Instant now);
  void note_drop(Instant now);
  Instant note_missed_turn(Instant now);
  void note_lost_views(Instant now);
  // The tracks have been replaced.
  void forget_tracks();

  // ---- For neighbours, and the next leader

  const Ranges& ranges() const { return ranges_; }
  std::vector<Member> silent_to_hand_on(Instant now) const { return silences_.to_hand_on(words_, now); }

  // ---- For scenes and the judge

  // Leaves unverified what those that are not heard could overturn.
  void qualify(std::span<SceneObject> objects) const;
  // Whether any but an absentee could contradict the report, or a lost listing bear it out.
  bool could_contest(const sight::Examination& examination) const;
  Inquest open_inquest(Vec2 place, Instant since) const;
  sight::Absence review(const Inquest& inquest, Instant now) const;

  bool could_see(Vec2 place, float within_m, int needed) const override;
  bool could_deny(Vec2 place, float within_m, int needed) const override;
  std::vector<sight::Figure> accounts_of(Vec2 place) const override { return words_.accounts_of(place); }
  bool has_fallen_silent(ObjectId object, bool seen) const override {
    return words_.has_fallen_silent(object, seen);
  }
  bool loses_reports_near(Vec2 place) const override;
  int silenced_near(Vec2 place, float ago_s) const override { return silences_.silenced_near(place, ago_s); }

 private:
  void open(tracker::Slot slot, const tracker::Voter* lister, Instant now) override {
    hearings_.open(slot, lister, now);
  }
  void lapse(const tracker::Voter& voter) override { words_.keep(voter, false); }
  void count(const tracker::Voter& voter) override { words_.give_way_to(voter); }
  void call(Instant now) override;
  bool may_be_denied(Vec2 place, int needed) const override { return could_deny(place, 0, needed); }

  tracker::Tracker& tracker_;
  Roll roll_;
  LastWords words_;
  Hearings hearings_;
  Silences silences_;
  Absentees absentees_;
  Losses losses_;
  Ranges ranges_{};
};

}  // namespace harborline::witnesses
