// Who could still speak of a place. Scenes' marks, objects' status and the judge all ask here.
#pragma once

#include "fusion/source.h"
#include "fusion/whereabouts.h"

namespace harborline::fusion {

// Scenes are marked truncated for this long after input was lost or held up. By then each vehicle in touch
// has been heard again, unless it is slow.
inline constexpr Duration kIncompleteFor = tracker::kShortestInterval + kDeadline;
// The same where the slowest vehicle takes so long to list all that it sees.
constexpr Duration incomplete_for(Duration slowest_listing) {
  return slowest_listing < kIncompleteFor ? kIncompleteFor : slowest_listing + kDeadline;
}

// The slowest sender had reported within this, when a fault is noticed.
inline constexpr Duration kReportedWithin = tracker::kLongestInterval + 400ms;

// How far the vehicles of a region that see farthest do so, in falling order. The last stands for all the
// rest. More bounds the doubt round a silent region more closely, and lengthens each batch.
using Ranges = std::array<float, 4>;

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
};

// The question of whether anybody was at a place unheard.
struct Inquest {
  Vec2 place;
  Instant since;
  bool had_absentees = false;  // Some that are known of could have been there.
};

// The witnesses that are counted may be a minority. So a region keeps a roll of all that it has lately heard
// or expects, and counts for each side of a question those who are not in the tallies and could be:
//
// - One whose votes have lapsed, or came too late, stands by its last word. That is in its tracks' `unheard`.
// - One that has not reported since a track began could still deny it. That is in `yet_to_speak`.
// - One that a known fault keeps away, here or in a neighbour, could say anything within its range.
//
// None of them has weight. They can only keep a question open.
class Coverage final : public tracker::RollCall, public trust::Unheard {
 public:
  // Both must outlive it.
  Coverage(tracker::Tracker& tracker, const Area& ground) : tracker_(tracker), ground_(ground) {}

  // ---- Who is heard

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
  // It is down-weighted, and has nothing to say.
  void dismiss(VehicleId vehicle);
  // A report that somebody judges is about to replace its last word.
  void take_back(VehicleId vehicle, const Source& source, Instant now);
  // Such a report has become the voter's votes. With `late`, they would have weight had they come sooner.
  void note_votes(const tracker::Voter& voter, const Source& source, bool late, Instant now);
  void lapse(const tracker::Voter& voter) override { keep_word(voter, false); }
  // How long the slowest of those that are heard takes to list all that it sees.
  void note_listing(Duration slowest) { listing_ = slowest; }

  // ---- Faults

  // What the last leader heard after its last commit is gone, and the vehicles have yet to find this one.
  void note_takeover(Instant now);
  // Some of them may be cut off from this node. Only such a fault is handed on to the next leader.
  void note_cut(Instant now);
  // And another node may be answering those.
  void note_rival(Instant now);
  // Reports have been dropped in overload.
  void note_loss(Instant now);
  // The same, where the neighbours that it concerns are told apart. Returns until when it matters.
  Instant note_missed_turn(Instant now);
  // A neighbour may have lost the views that it was sent, and its vehicles deny nothing until it has them
  // again.
  void note_lost_views(Instant now);
  // Where the neighbours' vehicles may be, whose votes are not coming in.
  void lack_beyond(std::span<const Whereabouts> missing) { beyond_.assign(missing.begin(), missing.end()); }
  // Another engine of this region keeps its roll, and is told of its faults.
  void share_losses_of(const Coverage& chief) {
    lost_reports_ = std::max(lost_reports_, chief.lost_reports_);
  }
  // For the next leader, which can't tell them from the dossiers.
  std::vector<Member> to_hand_on(Instant now) const;
  std::vector<Member> silent_to_hand_on(Instant now) const;
  // How long the last leader's slowest vehicle took to list all that it saw.
  void inherit_listing(Duration slowest) { recalled_listing_ = slowest; }
  // The tracks have been replaced.
  void forget_tracks();

  // ---- Answers

  // Whether no report of the region's own vehicles is known to have been lost, that still matters.
  bool has_no_gap(Instant now) const { return now >= gap_until_; }
  // The same, and they have told this leader all that they see.
  bool is_whole(Instant now) const { return now >= std::max({gap_until_, turns_until_, relisted_by_}); }
  bool just_took_over(Instant now) const { return now < took_over_ + kIncompleteFor; }
  Duration slowest_listing(Instant now) const;
  // The region's own witnesses that a fault keeps away, in few enough discs to tell a neighbour.
  std::span<const Whereabouts> missing() const { return told_; }
  const Ranges& ranges() const { return ranges_; }
  // How many of its own witnesses are reporting, or missing.
  int members() const { return members_; }
  bool is_kept_from_dossier(VehicleId vehicle) const;
  // Whether a region that serves this place is missing as a whole.
  bool lacks_region_at(Vec2 place) const;
  bool has_lost_words_near(Vec2 place, float within_m) const;
  // Leaves unverified what those that a fault keeps away could overturn.
  void qualify(std::span<SceneObject> objects) const;

  Inquest open_inquest(Vec2 place, Instant since) const;
  trust::Absence review(const Inquest& inquest, Instant now) const;

  void hint_witness(VehicleId vehicle) const { hint_entry(roll_, vehicle); }
  bool could_see(Vec2 place, float within_m, int needed) const override;
  bool could_deny(Vec2 place, float within_m, int needed) const override;
  std::vector<trust::Figure> accounts_of(Vec2 place) const override;
  bool has_fallen_silent(ObjectId object, bool seen) const override;
  bool loses_reports_near(Vec2 place) const override;
  int silenced_near(Vec2 place, float ago_s) const override;

 private:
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

    // What it may be saying that is in no tally: its last word, or else both of what is unknown.
    bool has_lapsed = false;
    std::vector<tracker::Vote> word;
    std::vector<trust::Figure> sightings;
    Instant described;
    std::optional<GroupId> group;  // If it has mates here.

    LostWord lost_word(Instant now) const;
  };
  struct Hearing {
    std::uint16_t generation = 0;
    Instant opened;
    Instant heard_since;  // Its first lister has been, without a break. So the radio works there.
    int answered =
        0;       // In this round's count: those that it awaits, and that have a vote on it all the same.
    Vec2 place;  // Of its track, for that count.
  };
  // What a count needs of a witness.
  struct Listener {
    Instant knew_until;
    Instant overdue;
    Vec2 place;
  };
  struct Listeners;
  struct Silent {
    VehicleId vehicle;
    Duration since;  // It has said nothing that is known of a track that is younger.
    Vec2 place;
    float reach_m;  // It is still in range of what is so near that place, wherever it has gone.
  };
  using Seat = std::tuple<GroupId, tracker::Slot, std::uint16_t>;

  void open(tracker::Slot slot, const tracker::Voter* lister, Instant now) override;
  void count(const tracker::Voter& voter) override;
  void call(Instant now) override;
  bool may_be_denied(Vec2 place, int needed) const override { return could_deny(place, 0, needed); }

  void keep_word(const tracker::Voter& voter, bool late);
  void drop_word(Witness& witness);
  bool dissents(const Witness& witness) const;
  void tally(const tracker::Vote& vote, int sign);
  static bool awaits(const Hearing& hearing, const Listener& listener, Instant now);
  void count_hearings(Instant now);
  void note_lull(Instant began, Instant now);
  void await_members(Instant now);
  bool is_missing(const Witness& witness, Instant now) const;
  // In rising order of id.
  std::vector<const Witness*> absentees(Instant now) const;
  Whereabouts whereabouts_of(const Witness& witness, Instant now) const;
  void find_missing(Instant now);
  // How many that are near a track have been silent since before it began.
  int silent_on(const tracker::Track& track, Vec2 place) const;
  bool has_spoken(VehicleId vehicle) const;
  bool are_in_reach(int needed, Vec2 place, float within_m, float most_range_m) const;

  tracker::Tracker& tracker_;
  const Area& ground_;
  absl::flat_hash_map<VehicleId, Witness> roll_;
  std::vector<std::pair<Vec2, VehicleId>> with_words_;  // And some that have since taken theirs back.
  // A group has one voice on a track. This is the member's word that stands for it.
  absl::flat_hash_map<Seat, std::pair<VehicleId, tracker::Vote>> seats_;
  absl::flat_hash_map<tracker::Slot, Hearing> hearings_;
  std::size_t votes_since_count_ = 0;
  Instant count_due_;
  std::vector<Silent> silent_;
  std::vector<Whereabouts> missing_;
  std::vector<Whereabouts> told_;
  std::vector<Whereabouts> beyond_;
  Ranges ranges_{};
  int members_ = 0;
  Instant now_;  // Of the latest report or round.

  Instant awaited_since_;  // Members last heard before this had stopped by themselves.
  Instant awaited_until_ = Instant::min();
  Instant cut_until_ = Instant::min();
  Instant lost_reports_ = tracker::kLongAgo;  // Whose is not known.
  Instant took_over_ = tracker::kLongAgo;
  Instant gap_until_ = tracker::kLongAgo;
  Instant turns_until_ = tracker::kLongAgo;
  Instant relisted_by_ = tracker::kLongAgo;
  Duration listing_{};           // The slowest of those that are heard.
  Duration recalled_listing_{};  // The same before a fault. It holds until `relisted_by_`.
};

}  // namespace harborline::fusion
