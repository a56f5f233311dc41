// Runs the checker over a log file and what goes with it.
#pragma once

#include "check/summary.h"
#include "city/city.h"
#include "records/arrivals.h"

namespace harborline::check {

// "-" is standard input, and an empty name is no file.
struct Files {
  std::string log;
  std::string truth;
  std::string reports;
  records::Arrivals arrivals = records::Arrivals::kUsed;
};

// The log may be in any order, and is live if it has a delivery. It shows its progress.
// Throws Error, naming the file, line and cause, but passes over the lines of a recording that
// are no report, as the service does.
Summary check_files(const City& city, const Files& files, Options options);

}  // namespace harborline::check
