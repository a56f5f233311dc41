#pragma once

#include <string>
#include <vector>

#include "base/bytes.h"
#include "intake/kept.h"
#include "judge/pair.h"
#include "record/row.h"
#include "sight/reach.h"

namespace harborline::judge {

// Tier 1: how well the vehicle agrees with the others overall, in reports. The prior is kept apart.
struct BroadBeta {
  float agreed = 0;
  float disagreed = 0;

  float mean() const { return (kBroadPrior * kNewcomerTrust + agreed) / (kBroadPrior + agreed + disagreed); }
  // This many reports, wrong in this share of their looks. They fade as many older ones.
  void add(float reports, float wrong) {
    const float kept = std::max(1 - reports / kBroadMemory, 0.0F);
    *this = {agreed * kept + reports * (1 - wrong), disagreed * kept + reports * wrong};
  }
};

// What the tracker adds to a vehicle's claims.
struct Alignment {
  Vec2 shift;
  float turn_rad = 0;  // Clockwise.
  float lead_s = 0;    // How far to carry each object along its velocity.
};

// Whether the vehicle knows where it is.
struct Bearings {
  Alignment alignment;
  std::optional<Vec2> position;  // At its last judged report.
  float speed_mps = 0;           // Then, by its word or by its last step if that was faster.
  std::optional<float> range_m;  // The farthest that it had claimed or listed to that leader.
  bool on_trial = false;         // It was no witness then, so the next leader does not wait for it.
  float recovery_s = 0;          // Above zero, it is lost until its reports have fitted for this long.
  float lost_s = 0;              // Spent lost, lately. It fades as reports fit.
  // These two are of its last report. They are not stored, so a new holder forgives less and never more.
  float sigma_m = 0;
  bool has_leapt = false;  // That report is judged, but has no weight.

  bool lost() const { return recovery_s > 0; }
};

// Whether an operator has found that a flag's lie was real. A held flag that 0.4.0 stored may have been
// confirmed by an event in any region's archive.
enum class Confirmed : std::uint8_t { kNo, kPerhaps, kYes };

// Operators' decisions about a vehicle's flags. judge/decisions.h says what they are kept for.
struct Decisions {
  std::uint32_t count = 0;            // Ever.
  std::vector<std::uint64_t> latest;  // Their digests, oldest first.
};

// A flag that is neither cleared nor worked off.
struct OpenFlag {
  std::uint32_t serial = 0;
  FlagKind kind{};
  HoldCause hold = HoldCause::kNone;
  float agreed_s = 0;  // Of witnessed agreement since. At kWorkOffS it is worked off, unless held.
  Confirmed confirmed = Confirmed::kNo;
  FlagTag tag{};
  std::string unknown_fields{};  // As a later version stored them.

  FlagKey key() const { return {serial, tag}; }
  bool held() const { return hold != HoldCause::kNone; }
  // By more than a setting, which may be turned off.
  bool held_until_cleared() const { return held() && hold != HoldCause::kSetting; }
  // By more than a fault, which any copy of the dossier may see for itself.
  bool held_firmly() const { return held_until_cleared() && hold != HoldCause::kInterrupted; }
  record::Entry entry() const;
};

// Serials that a lost copy of the dossier may have used: those above `after`, up to `through`.
struct Skipped {
  std::uint32_t after = 0;
  std::uint32_t through = 0;
};

// All that is known of a vehicle. A default one is a newcomer's. Its size is bounded. The judge keeps nothing
// else about a vehicle, so a new leader or holder has nothing to resume.
struct Dossier {
  std::uint64_t version = 0;       // Rises whenever stamp() would change.
  std::uint32_t flags_raised = 0;  // The serial of the latest.
  std::vector<Skipped> skipped;  // In rising order. One at most for each loss that an operator has accepted.
  std::vector<OpenFlag> open_flags;  // Oldest first.
  record::Row closed_flags;          // The latest. With the open ones, they are the vehicle's row.
  Decisions decisions;
  float lied_s = 0;              // Witnessed, in the episodes of the open flags.
  float history = 0;             // The count of past flags, which witnessed agreement fades.
  float trust = kNewcomerTrust;  // Stored, and not derived, so that dropping a pair can't raise it.
  bool behind = false;           // 0.7.0 knew of a later state. It has no weight while that release may lead.
  BroadBeta broad;
  float slow_sum = 0;  // Gathers what is left of runs that never convicted. It flags at 1.
  std::vector<Pair> pairs;
  Bearings bearings;
  sight::Precedent precedent;
  intake::Kept source;

  Tallies tallies{};      // Its own errors, which teach a region about its make.
  Rates make_rates{};     // Its make's errors, as last learnt. Zero where they never were.
  float unsampled_s = 0;  // Since its views were last tallied.

  // It may be older than a copy that is lost, and has yet to earn its weight again.
  bool on_probation = false;
  float probation_sum = 0;  // The most that such a copy's slow sum could still be. It only caps the trust.
  float lost_sum = 0;       // The same, by what the row says of it.
  float owed_s = 0;         // Of witnessed agreement, until that copy would have worked off that sum's flag.
  record::Suspicion suspicion;  // What the row says, or will.

  std::string unknown_fields{};  // As a later version stored them.

  // By the node's time of day, which no vehicle can choose.
  WallTime judged_at() const { return source.judged + source.counted_beyond; }
  bool may_be_old() const { return on_probation || probation_sum > 0; }
  Stamp stamp() const;
  // Makes a change, and raises the version if the stamp shows it.
  void amend(const auto& change) {
    const Stamp before = stamp();
    change();
    version += stamp() != before ? 1 : 0;
  }

  // For the row, once a sum or the debt has changed.
  void note_suspicion();

  // It may lack flags from before then. Its next serial counts the seconds since 1970, so no earlier one is
  // as high.
  void skip_serials(WallTime lost_before);
  void skip_through(std::uint32_t serial);
  // The highest that was given or skipped.
  std::uint32_t last_serial() const {
    return std::max(flags_raised, skipped.empty() ? 0 : skipped.back().through);
  }
  bool has_skipped_past(std::uint32_t serial) const {
    return !skipped.empty() && serial <= skipped.back().through;
  }
  // Whether it has the flag, or has closed it.
  bool knows_of(FlagKey flag) const;
  bool has_closed(FlagKey flag) const;
  // Open or closed, in rising order.
  std::vector<FlagKey> latest_flags() const;
  // Gives its mark to a flag that has just been raised.
  void tag(FlagKey flag);
  std::uint32_t count_of_flags() const;

  // An operator's act: holds the open flags with these serials. False if there is none.
  bool hold_flags(std::uint32_t first_serial, std::uint32_t last_serial);
  // An operator's act: drops the flags, their cap and the evidence behind them.
  void clear_flags();
  // Takes the flags off the open ones, and into the closed.
  void close_flags(std::span<const OpenFlag> flags);
  // Takes on the flags and decisions of a rival copy.
  void merge_flags(const Dossier& rival);
};

Bytes stored(const Dossier& dossier);
// Reads what any version has stored. Nothing if it is malformed.
std::optional<Dossier> read_dossier(ByteView bytes);

}  // namespace harborline::judge
