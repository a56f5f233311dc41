// The commands' JSON, for a terminal or a spreadsheet. What vehicles and operators wrote stays text in
// both.
#pragma once

#include "console/presenter.h"

namespace harborline::console {

std::string iso_time(WallTime time);
std::string csv_cell(const Json& value);

// Held flags come first.
std::string flags_table(const Json& flags);
std::string vehicles_table(const Json& vehicles);
std::string event_line(const Json& event);
std::string groups_table(const Json& groups);
std::string outcomes_table(const Json& outcomes);
std::string evidence_report(const Json& evidence);
std::string dossier_report(const Json& dossier);
std::string diagnosis_report(const Json& diagnosis);
// It begins with a row of the type "incomplete" for each region that did not answer.
std::string audit_csv(const Json& audit);

}  // namespace harborline::console
