#pragma once

#include "console/presenter.h"

namespace harborline::console {

// From `since` to just before `until`.
struct Period {
  WallTime since = WallTime::min();
  WallTime until = WallTime::max();

  bool has(const Json& record) const {
    if (record["t"].is_null()) return *this == Period{};
    return unix_seconds(since) <= record["t"] && record["t"] < unix_seconds(until);
  }
  bool operator==(const Period&) const = default;
};

// Chooses among flags as the Presenter gives them. An empty field accepts any, and letter case is ignored.
struct FlagFilter {
  std::map<std::string, std::string> fields;  // Such as "make" or "segment", and the value wanted.
  bool open_only = false;
  bool held_only = false;
  Period period{};
  bool is_segment_exact = false;  // A map may have names that differ only in letter case.

  bool is_empty() const;
  bool accepts(const Json& flag) const;
  // Throws Error if the segment's name could mean several.
  void fit_to(const City& city);
  // Throws Error for a make, group, segment or region that the cluster lacks, as a misspelt one is.
  void require_known(Desk& desk) const;
};

// Replaces an answer's "flags" with "groups": one for each value of the field, those with most held flags
// first.
Json grouped_by(const std::string& field, Json answer);

}  // namespace harborline::console
