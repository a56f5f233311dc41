// The stage `judge`: both tiers of trust. It is a function of the evidence and the dossier, and keeps
// nothing.
#pragma once

#include "judge/bearings.h"
#include "judge/findings.h"
#include "model/cause.h"
#include "model/evidence.h"

namespace harborline::judge {

// All that is held for and against a vehicle in one report. The stages before the judge have gathered it.
struct Evidence {
  const Examination& examination;  // The report, beside what the others say.
  const Sight& sight;              // What the vehicle could see of each object.
  const Findings& findings;        // Each disagreement, with the cues that its run keeps.
  Placement placement;             // How the report fits as a whole.
  const Scales& scales;            // What a run counts for, with this make and this record.
};

// A flag raised just now.
struct Conviction {
  std::uint32_t serial = 0;
  FlagKind kind{};
  HoldCause hold{};
  ObjectClass object{};
  Vec2 position;
  ObjectId track{};  // Zero if the object has none now.
  std::vector<Factor> factors;
};

// What the tallies in a vehicle's dossier may now teach about its make.
enum class Teaching : std::uint8_t {
  kNothingNew,
  kNothingAtAll,      // It is not in good standing, so it loses its voice.
  kAllButOpenMisses,  // Those await a verdict.
  kAll
};

struct Verdict {
  // Why this report has no weight: kLostPosition, kBlinded or kInDoubt.
  std::optional<Cause> cause;
  // A run that has just become pending: where, and for how long it had gone on.
  std::optional<std::pair<Vec2, float>> pending;
  Mending mending;
  std::vector<Conviction> convictions;
  std::vector<FlagEvent> events;  // Undated.
  std::uint32_t pairs_in_view = 0;
  Reach reach;  // What the vehicle was taken to answer for.
  Teaching teaching{};

  // Only what is not heard spares the vehicle a flag. It may be right, so it keeps its voice.
  bool in_doubt() const { return cause == Cause::kInDoubt; }
  // It has lost its position or its view, and its voice with them.
  bool lost() const { return cause && !in_doubt(); }
};

struct Terms {
  bool hold_all_flags = false;
  bool blames = true;  // If not, it keeps the pairs and the broad Beta, and leaves trust and flags alone.
};

// Updates the dossier and its version, but not its alignment or time.
Verdict judge(const Evidence& evidence, Terms terms, Dossier& dossier);

}  // namespace harborline::judge
