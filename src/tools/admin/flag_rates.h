// Each make's recent rate of flags, against what calibration allows for.
#pragma once

#include "admin/survey.h"
#include "cluster/makes.h"

namespace harborline::admin {

inline constexpr Duration kRecentFlags = 1h;

struct MakeView {
  cluster::MakeInUse make;  // With the enrolments that are not yet published.
  region::Driving driving;  // As the nodes that answer have counted it since they started.
  // The most vehicles that any ten minutes of the stored flags have. No restart forgets those.
  std::size_t flagged_at_once = 0;

  // By more than chance or a few real liars would bring about.
  bool is_far_over_budget() const;
};

std::vector<MakeView> makes_of(const Survey& survey);

// A paragraph for each make that is far over its budget.
std::string alarms_of(std::span<const MakeView> makes);

// The last hour's stored flags, from the leaders that answered the survey. Some may be there twice. Ask after
// the survey, or on a slow link they would make their nodes seem silent.
std::vector<FlagRecord> recent_flags(link::OperatorClient& client, const Survey& survey);

}  // namespace harborline::admin
