// What one look is worth as evidence.
#pragma once

#include "trust/examiner.h"

namespace harborline::trust {

enum class Verdict : std::uint8_t { kUnwitnessed, kAgrees, kDisagrees };

struct Weighed {
  Verdict verdict = Verdict::kUnwitnessed;
  // The rest is for a disagreement.
  FlagKind kind{};
  float limit_s = 0;    // The run of such looks that convicts.
  float grace_s = 0;    // Runs this short are everyday flicker, and count for nothing.
  float leniency = 0;   // The nats that a second of agreement then takes off.
  float reference = 0;  // From 0 to 1: how firmly the others contradict it.
};

// A reference takes two independent others and a clear weighted majority.
bool affirmed(const fusion::Ballot& others);
bool refuted(const fusion::Ballot& others);
// Another vehicle sees it too, and no two plainly miss it.
bool vindicated(const fusion::Ballot& others);

Verdict verdict_of(const Look& look);
// Whether a disagreement counts for anything.
bool is_blamed(const Look& look);
Weighed weigh(const Look& look, const SensorModel& model);

// The surprise of a run of disagreement, in nats. Honest runs have a power-law tail, so the surprise grows as
// the logarithm of the length, scaled to reach kConvictionNats at the limit:
//
//   S(t) = kConvictionNats ln(1 + (t - grace) / t0) / ln(1 + (limit - grace) / t0)
float run_surprise(float run_s, const Weighed& weighed);

}  // namespace harborline::trust
