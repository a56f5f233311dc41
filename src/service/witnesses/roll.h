#pragma once

#include <absl/container/flat_hash_map.h>

#include "intake/omissions.h"
#include "sight/look.h"
#include "tracker/voters.h"
#include "witnesses/patience.h"

namespace harborline::witnesses {

// What an earlier leader had last heard from a witness that has been silent since.
enum class LostWord : std::uint8_t {
  kNone,
  kAny,         // Scenes take it to deny anything near it.
  kDissenting,  // It kept a question open, so it is missing for the judge too.
};

// A vehicle of a region's own, as last heard.
struct Member {
  VehicleId vehicle{};
  Vec2 place;
  float speed_mps = 0;
  float range_m = 0;
  Duration silent{};
  bool lacks_dossier = false;  // So its reports have no weight, through no doing of its own.
  LostWord lost_word{};
  bool was_awaited = false;  // By the last leader.
};

// What a witness may be saying that is in no tally: its last word, or else both of what is unknown.
struct Word {
  bool has_lapsed = false;
  std::vector<tracker::Vote> votes;
  std::vector<sight::Figure> sightings;
  Instant described;
  std::optional<GroupId> group;  // If it has mates here.

  void clear() {
    has_lapsed = false;
    votes.clear();
    sightings.clear();
  }
};

struct Witness {
  Member member;  // Its `silent` is as of `heard`.
  Instant heard = tracker::kLongAgo;
  bool is_ours = false;
  Duration silent_in_calm{};             // Since then, in the lulls of a fault that comes and goes.
  Instant dossier_due = Instant::max();  // If it lacks that.

  // Of its last judged report.
  bool has_voice = false;
  Instant voted = tracker::kLongAgo;
  Instant voting_since;
  Instant answered = tracker::kLongAgo;    // By the last that could deny anything.
  Duration credit{};                       // Of silence, which being heard earns.
  Instant knew_until = tracker::kLongAgo;  // Its votes answer the tracks that were here by then.
  Instant say_until = tracker::kLongAgo;   // It is no absentee until then.
  Instant overdue = tracker::kLongAgo;
  Instant last_loss = tracker::kLongAgo;
  Duration heard_within = kReportedWithin;  // Of any lull, if it is still sending.

  Word word;

  // It fell silent with another, in a cut, or with a word that kept a question open. So it may still be
  // there.
  bool is_awaited = false;
  // The first two that have since come to its place.
  std::optional<VehicleId> successor;
  bool is_succeeded = false;
  std::optional<Vec2> came_to;  // Where it was, when it last had a new view of the street.

  Duration silence(Instant now) const { return member.silent + now - heard; }
  LostWord lost_word(Instant now) const {
    return silence(now) <= kRememberedFor ? member.lost_word : LostWord::kNone;
  }
  // By a report of any kind, here or under the last leader.
  Instant last_heard() const { return std::max(voted, heard - member.silent); }
  void end_wait() { std::tie(is_awaited, successor, is_succeeded) = std::tuple(false, std::nullopt, false); }
  bool has_credit(Instant now) const { return now - voted <= credit; }
  // And the report after that one.
  bool has_fallen_silent(Instant now) const { return now > overdue + tracker::kLongestInterval; }
  bool stands_by_its_word(Instant now) const { return has_credit(now) || !has_fallen_silent(now); }
};

// Every vehicle that a region has lately heard or expects, and that may have weight.
class Roll {
 public:
  // Its report has been accepted here, judged or not.
  void hear(const Member& member, Instant now);
  // It was heard by the last leader, or by its last holder.
  void expect(const Member& member, Instant now);
  // It had fallen silent under the last leader, here or in a neighbour.
  void inherit_silent(const Member& member, Instant now);
  // Its dossier is here, or its holder has answered. If it still has no weight, that is its own doing.
  void settle(VehicleId vehicle);
  // Its dossier is leaving.
  void release(VehicleId vehicle);
  // A report that somebody judges has become the voter's votes. With `late`, they would have weight had they
  // come sooner.
  Witness& note_votes(const tracker::Voter& voter, const intake::Omissions& omissions, bool late,
                      Instant now);

  void hint(VehicleId vehicle) const { hint_entry(all, vehicle); }
  Witness* find(VehicleId vehicle) {
    const auto found = all.find(vehicle);
    return found == all.end() ? nullptr : &found->second;
  }
  const Witness* find(VehicleId vehicle) const { return const_cast<Roll*>(this)->find(vehicle); }

  absl::flat_hash_map<VehicleId, Witness> all;
  std::vector<std::pair<VehicleId, Vec2>> comers;  // Witnesses that have come to a new place in this round.
  Instant voted;                                   // When any witness last did, or the roll was handed on.
  Duration inherited_lag{};  // By which the last leader's slowest sender was slower than the fastest may be.
  Instant latest;            // Report or round. The judge's questions are answered as of then.
};

}  // namespace harborline::witnesses
