#include "admin/flag_rates.h"

#include "admin/columns.h"
#include "cluster/makes.h"

namespace harborline::admin {
namespace {

// Three times the budget of a ten-minute drive, and so many vehicles more. The alert rules have the same.
constexpr double kAlarmingShare = 0.045;
constexpr double kChance = 4;

double drives_in(const region::Driving& driving) { return seconds(driving.judged) / seconds(10min); }

}  // namespace

region::DrivingByMake recent_driving(const Survey& survey) {
  region::DrivingByMake sum;
  for (const NodeView& view : survey.nodes) {
    if (view.status) region::add_to(sum, view.status->recent_driving);
  }
  return sum;
}

bool is_far_over_budget(const region::Driving& driving) {
  return static_cast<double>(driving.flagged) > kAlarmingShare * drives_in(driving) + kChance;
}

std::string alarms_of_makes(const Survey& survey) {
  region::DrivingByMake recent = recent_driving(survey);
  std::string text;
  for (const cluster::MakeInUse& make : cluster::makes_in_use(*survey.cluster)) {
    const region::Driving& driving = recent[make.id];
    if (!is_far_over_budget(driving)) continue;
    text += fmt::format(
        "ALARM from the make {}: {} of its vehicles were flagged in {:.1f} hours of driving\n"
        "  That is far over its budget, so its model does not fit, or it is under attack. Review its flags. "
        "`harborline trial --make` takes its weight away, and `harborline prove` fits it anew.\n",
        printable(make.make), driving.flagged, seconds(driving.judged) / seconds(1h));
  }
  return text;
}

}  // namespace harborline::admin
