#pragma once

#include <array>
#include <cstdint>
#include <string_view>

namespace harborline {

// Why a vehicle has no weight. docs/file-formats.md explains each word. The numbers are sent and stored, so a
// new one goes last.
enum class Cause : std::uint8_t {
  kUnknown,  // Whoever withheld the weight runs a release that gives no cause, or one that has other words.
  // Its trust is under one half.
  kFlagged,
  kPoorRecord,
  // The service can't weigh its report.
  kDegraded,
  kNoDossier,
  kOldDossier,
  kProbation,
  kUncommitted,
  kLateView,
  // Its reports don't come as they should.
  kOverdue,
  kOvertaken,
  kBackdating,
  kLostReports,
  // The judge can't tell whether its report is right.
  kLostPosition,
  kBlinded,
  kInDoubt,
  kLast = kInDoubt,
};

inline constexpr std::array<std::string_view, static_cast<std::size_t>(Cause::kLast) + 1> kCauseNames{
    "unknown",      "flagged",       "poor_record", "degraded", "no_dossier", "old_dossier",
    "probation",    "uncommitted",   "late_view",   "overdue",  "overtaken",  "backdating",
    "lost_reports", "lost_position", "blinded",     "in_doubt"};

constexpr std::string_view name_of(Cause cause) { return kCauseNames.at(static_cast<std::size_t>(cause)); }

constexpr Cause cause_numbered(std::size_t number) {
  return number < kCauseNames.size() ? static_cast<Cause>(number) : Cause::kUnknown;
}

}  // namespace harborline
