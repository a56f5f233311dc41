// The commands' JSON, for a terminal or a spreadsheet. What vehicles and operators wrote stays text in
// both.
#pragma once

#include "console/presenter.h"

namespace harborline::console {

std::string flags_table(const Json& flags);
std::string evidence_report(const Json& evidence);
std::string dossier_report(const Json& dossier);
std::string diagnosis_report(const Json& diagnosis);
std::string audit_csv(const Json& audit);

}  // namespace harborline::console
