#pragma once

#include "base/codec.h"
#include "fusion/align.h"
#include "model/records.h"

namespace harborline::trust {

inline constexpr float kNewcomerTrust = 0.9F;
inline constexpr float kFlaggedTrust = 0.25F;
// More lets a dossier follow more disagreements at once, and makes every commit larger.
inline constexpr std::size_t kMaxSums = 12;
inline constexpr std::size_t kMaxSecondTier = 4;
// A vehicle with this many flags is judged no further until an operator clears them.
inline constexpr std::uint32_t kMaxFlags = 4;

// The evidence, in nats, that flags a pair. It is also the prior alpha of a pair's Beta, so that the pair is
// flagged just as its mean falls to a half.
inline constexpr float kConvictionNats = 12;

// A run's first look counts for this long however soon the next report follows, so a flood can't shorten a
// lie.
inline constexpr float kFirstLookS = 0.1F;
// A phantom that is gone this long and comes back has returned, and has not just flickered. Its run goes on
// through a pause of up to the second time.
inline constexpr float kReturnAfterS = 0.45F;
inline constexpr float kLongestPauseS = 1.25F;
// A moved object's sighting may stray onto another track for this long, which leaves a miss.
inline constexpr float kLongestStrayS = 0.5F;

enum class Tier : std::uint8_t { kScreened, kSecond, kFlagged, kLast = kFlagged };

// A vehicle's standing disagreement about one object.
struct Pair {
  Tier tier{};
  FlagKind kind{};  // Of the latest disagreement.
  ObjectClass object{};
  std::uint8_t returns = 0;  // How often a phantom has come back to this place.
  bool proven = false;       // The object was moved in a single step, or the miss or phantom was sure.
  bool lingered = false;     // The phantom has had a run too long to be a flash.
  Vec2 position;             // At the vehicle's last judged report.
  fusion::PackedVec2 velocity;
  float against = 0;   // The cumulative sum, and in the second tier the Beta's beta.
  float credit = 0;    // What agreement has added to the Beta's alpha.
  float leniency = 0;  // The nats that a second of agreement takes off.
  float run_s = 0;     // The length of the current run of disagreement.
  float adrift_s = 0;  // How long its place has only been reckoned, with no track to follow.
  float quiet_s = 0;   // Of reports since the vehicle last disagreed or claimed the phantom.
  // The rest is never stored. A track means nothing in another region, and the others are no evidence yet.
  ObjectId track{};
  fusion::Slot slot = fusion::kNoSlot;
  bool inherited = false;         // Its run began under another leader or holder, which saw how.
  std::optional<float> grace_s;   // Of the run, as when it began.
  std::optional<float> run_nats;  // What has been charged for the run.
  bool lasted = false;            // The phantom has had a long run, which teaches the region.

  float net() const { return against - credit; }
  float score() const { return (kConvictionNats + credit) / (kConvictionNats + credit + against); }
  void fields(auto& io) {
    io(kind, object, position, velocity, against, leniency,
       Sparse{tier, returns, proven, lingered, credit, run_s, adrift_s, quiet_s});
  }
};

// Tier 1: how well the vehicle agrees with the others overall, in reports. The prior is kept apart.
struct BroadBeta {
  // More shields a newcomer from a bad first second, and is slower to catch a gross liar.
  static constexpr float kPriorReports = 40;

  float agreed = 0;
  float disagreed = 0;

  float mean() const {
    return (kPriorReports * kNewcomerTrust + agreed) / (kPriorReports + agreed + disagreed);
  }
  void fields(auto& io) { io(agreed, disagreed); }
};

// Whether the vehicle knows where it is.
struct Bearings {
  fusion::Alignment alignment;
  // Above zero, it is lost until this many reports in a row have fitted.
  std::uint8_t reports_to_recover = 0;
  float recent_losses = 0;  // It fades as reports agree.

  bool lost() const { return reports_to_recover > 0; }
  void fields(auto& io) { io(alignment, reports_to_recover, recent_losses); }
};

// All that is known of a vehicle. A default one is a newcomer's. Its size is bounded.
struct Dossier {
  std::uint64_t version = 0;       // Rises whenever stamp() would change.
  std::uint32_t flags_raised = 0;  // Ever, so also the serial of the latest.
  std::uint32_t flags = 0;         // Those that no operator has cleared.
  float trust = kNewcomerTrust;    // Stored, and not derived, so that dropping a pair can't raise it.
  BroadBeta broad;
  float slow_sum = 0;  // Gathers what is left of pairs that never convicted, in nats.
  Bearings bearings;
  WallTime judged;  // The last judged report's own time. It only moves pairs' places on after a handoff.
  std::vector<Pair> pairs;

  bool behind = false;  // A home or a neighbour knew of a later state, so it has no weight until cleared.

  Stamp stamp() const { return {version, trust, flags, flags > 0}; }
  // An operator's act: holds the open flags with these serials. False if there is none.
  bool hold_flags(std::uint32_t first_serial, std::uint32_t last_serial) const {
    return flags > 0 && first_serial <= flags_raised && last_serial > flags_raised - flags;
  }
  // Takes on the open flags of a rival copy, apart from those that this one has closed.
  void merge_flags(const Dossier& rival) {
    if (rival.flags == 0 || rival.flags_raised <= flags_raised) return;
    flags += std::min(rival.flags, rival.flags_raised - flags_raised);
    flags_raised = rival.flags_raised;
    trust = std::min(trust, kFlaggedTrust);
    version = std::max(version, rival.version) + 1;
  }
  // An operator's act: drops the flags, their cap and the evidence behind them, and raises the version.
  void clear_flags() { *this = {.version = version + 1, .flags_raised = flags_raised}; }

  void fields(auto& io) {
    io(Varint{version}, Varint{flags_raised}, Varint{flags}, trust, broad, slow_sum, bearings, judged, pairs);
  }
};

inline Bytes stored(const Dossier& dossier) {
  Bytes bytes = encode(dossier);
  if (dossier.behind) bytes.push_back(1);
  return bytes;
}

// Reads what any version has stored. Nothing if it is malformed.
inline std::optional<Dossier> read_dossier(ByteView bytes) {
  Reader reader(bytes);
  Dossier dossier;
  reader(dossier);
  dossier.behind = reader.rest().size() == 1;
  if (!reader.ok() || reader.rest().size() > 1) return std::nullopt;
  return dossier;
}

}  // namespace harborline::trust
