#include "admin/time_text.h"

#include <absl/strings/numbers.h>
#include <absl/time/time.h>

#include "base/error.h"

namespace harborline::admin {

WallTime time_in(const std::string& text, std::string_view what) {
  // From 2001 to 2286, which neither milliseconds nor a spreadsheet's count of days is.
  constexpr double kEarliestS = 1e9;
  constexpr double kLatestS = 1e10;
  double unix_s = 0;
  if (absl::Time time; absl::ParseTime(absl::RFC3339_full, text, &time, nullptr) ||
                       absl::ParseTime("%Y-%m-%d", text, &time, nullptr)) {
    unix_s = unix_seconds(WallTime{Duration{absl::ToUnixMicros(time)}});
  } else if (!absl::SimpleAtod(text, &unix_s)) {
    unix_s = 0;
  }
  if (unix_s >= kEarliestS && unix_s < kLatestS) return from_unix_seconds(unix_s);
  throw Error("{} is \"{}\", and must be like 2027-03-01, 2027-03-01T12:00:00Z or Unix seconds", what, text);
}

}  // namespace harborline::admin
