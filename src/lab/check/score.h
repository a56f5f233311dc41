// Promise 5: time to catch and false flags.
#pragma once

#include "check/summary.h"

namespace harborline::check {

inline constexpr double kCatchWithinS = 3;

// The lies of one script. Each is in exactly one of the first three fields.
struct Catches {
  // For each lie that was witnessed for 3 s: its witnessed seconds until the liar was down-weighted. Sorted.
  // A thinned sender's are less the allowance of twice its interval.
  std::vector<double> times_s;
  std::uint64_t never_witnessed = 0;
  std::uint64_t down_weighted_before = 0;
  std::uint64_t never_flagged = 0;  // Of those in `times_s`, whether or not they lost their weight.
  std::uint64_t held = 0;           // Liars that came to wait for an operator.
  Share shown;
  Share verified;
  Errors error_once_caught;

  Share within(double limit_s) const;
  Share never_flagged_share() const { return {never_flagged, times_s.size()}; }
  Share never_witnessed_share() const { return {never_witnessed, never_witnessed + times_s.size()}; }
  void merge(const Catches& other);
};

struct FalseFlag {
  std::string vehicle;
  WallTime time;
  std::string cause;  // The flag's kind, or "down-weighted".
};

// The liars that promise 5 says nothing of, each under the first reason that fits.
struct LeftOut {
  std::uint64_t never_lied = 0;
  std::uint64_t down_weighted_before = 0;
  std::uint64_t never_witnessed = 0;
  std::uint64_t other_lie = 0;  // Neither a hidden truck nor a phantom pedestrian.
  std::uint64_t unsteady = 0;

  std::uint64_t total() const {
    return never_lied + down_weighted_before + never_witnessed + other_lie + unsteady;
  }
  void merge(const LeftOut& other);
};

// Unlike summaries, these add up over separate runs.
struct Score {
  std::map<std::string, Catches> by_script;
  // Of the witnessed lies that steadily hide a truck or invent a pedestrian: those caught within 3 s.
  Share plain_lies_caught;
  LeftOut left_out;
  Share falsely_flagged;  // Of honest vehicles.
  std::vector<FalseFlag> false_flags;
  double honest_hours = 0;   // Each vehicle's count until it is first blamed.
  double driving_hours = 0;  // Of honest vehicles, blamed or not, like the next two.
  std::uint64_t honest_flags = 0;
  std::uint64_t honest_held = 0;  // Vehicles, since one stays held until an operator comes.
  Share null_trust;               // Of honest vehicles' entries in scenes, like the next two.
  Withheld withheld;
  Share unweighed;  // Those with null trust that neither a start nor a fault of a running cluster explains.

  double false_flags_per_hour() const {
    return honest_hours > 0 ? static_cast<double>(falsely_flagged.hits) / honest_hours : 0;
  }
  double held_per_1000_hours() const {
    return driving_hours > 0 ? 1000 * static_cast<double>(honest_held) / driving_hours : 0;
  }
  void merge(const Score& other);
};

Score score_of(const Summary& summary);

// Every breach: those in the summary, and those that show only in the whole of it.
Breaches breaches_in(const Summary& summary);

}  // namespace harborline::check
