#pragma once

#include <array>
#include <variant>

#include "intake/arrival.h"
#include "model/refusal.h"

namespace harborline::intake {

// A date alone can't name a report, since a clock that is set back gives the same dates again.
struct ReportName {
  WallTime measured = WallTime::min();
  std::uint32_t fingerprint = 0;

  bool operator==(const ReportName&) const = default;
};

ReportName name_of(const Report& report);
// Whether a report of the date `by` has left none of the date `measured` anything new to say.
bool is_overtaken(WallTime measured, WallTime by);

// A report that asks to be admitted, whether it comes from its vehicle, as a stray or as a view.
struct Candidate {
  ReportName name;
  Duration age{};
  bool has_weight = false;              // It would be judged here, or was judged by its holder.
  std::optional<WallTime> last_judged;  // From its dossier, if that is held here.
};

enum class Novelty : std::uint8_t {
  kNew,         // It may have weight, and must then be judged.
  kWeightless,  // It must be judged too, but has no weight, since its vehicle keeps backdating others.
  kShowOnly,    // It has no weight. Most often a later one came first, or its vehicle's clock was set back.
};

using Verdict = std::variant<Novelty, Refusal>;

// Longer than kOldestReport, so a repeat is late by the time it is forgotten.
inline constexpr Duration kOrderMemory = 600ms;

// The order and the rate of a sender's latest reports, by whatever way they came. A region keeps it apart
// from the sender's source, since a report must be admitted before an engine is chosen for it.
class Order {
 public:
  // The one place that decides whether a report is new. A copy with weight replaces one without.
  Verdict admit(const Candidate& candidate, Instant now);
  // An overtaken report has shown what its vehicle keeps out of those that are judged.
  void note_backdating(Instant now);
  Instant last_admitted() const { return admitted_; }
  bool has_later_than(const ReportName& name) const { return name.measured < newest_.measured; }

 private:
  // The date of the last report that an earlier leader or holder judged. Its copies may still be on their way
  // when a step of the vehicle's clock has put a far later date in the dossier.
  struct Inherited {
    WallTime judged;
    Instant until;
  };

  std::optional<Inherited> inherited_;
  ReportName newest_;
  bool newest_had_weight_ = false;
  std::uint8_t next_recent_ = 0;
  Instant admitted_{-1h};
  Instant overtaken_paid_off_{-1h};
  Instant credit_from_{-1h};  // A token bucket, as the instant from which its credit has been growing.
  std::array<ReportName, 12>
      recent_{};  // A repeat of an older one passes as overtaken, which gains it nothing.
};

}  // namespace harborline::intake
