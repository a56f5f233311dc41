#pragma once

#include "admin/survey.h"

namespace harborline::admin {

// Gives every node that answered the survey the rows of all of them, of the directory, and `more`. Returns
// those rows. Throws Error, naming any node with a sound disk that does not store them.
record::Rows level_rows(link::OperatorClient& client, const Survey& survey, const record::Rows& more = {});

}  // namespace harborline::admin
