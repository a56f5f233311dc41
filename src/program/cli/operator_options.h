// What the commands that question a running cluster share.
#pragma once

#include <fmt/format.h>

#include "admin/time_text.h"
#include "base/file.h"
#include "base/replace_file.h"
#include "base/whole_output.h"
#include "cli/cluster_options.h"
#include "console/flag_filter.h"
#include "console/plain_text.h"

namespace harborline::cli {

inline void add_period(CLI::App& app, console::Period& period) {
  const auto add = [&](const char* name, WallTime& end, const char* help) {
    app.add_option_function<std::string>(
        name,
        [name, &end, &period](const std::string& text) {
          end = admin::time_in(text, name);
          if (period.since >= period.until) throw Error("--since must be before --until");
        },
        help);
  };
  add("--since", period.since, "Only from this time on: 2027-03-01, 2027-03-01T12:00:00Z or Unix seconds");
  add("--until", period.until, "Only before this time");
}

// An earlier export may be the only copy of what an incomplete one lacks.
inline std::string place_for_export(const std::string& path, bool is_complete) {
  if (is_complete || !has_content(path) || is_one_file(path, "/dev/stdout")) return path;
  fmt::print(stderr, "harborline: {0} is kept as it was, and this export goes to {0}.incomplete\n", path);
  std::string beside = path + ".incomplete";
  if (!std::filesystem::exists(beside)) replace_file(beside, {}, Readers::kOwner);
  return beside;
}

struct OperatorOptions {
  std::filesystem::path directory;
  Duration timeout = 5s;
  bool json = false;

  void add_to(CLI::App& app) {
    add_directory(app, directory);
    add_seconds(app, "--timeout", timeout, "Give up after this many seconds (default: 5)");
    app.add_flag("--json", json, "Print JSON");
  }

  console::Desk desk() const { return {cluster::Directory(directory), timeout}; }

  // Returns the exit status, which is 1 if a region was silent, or the answer went beside `path`.
  int print(const console::Json& answer, std::string (*as_text)(const console::Json&),
            const std::string& path = "-", bool may_replace = true) const {
    const auto silent = answer.value("silent_regions", std::vector<std::string>{});
    const std::string place = place_for_export(path, may_replace && silent.empty());
    write_whole_output(place, json ? console::text_of(answer, 2) + '\n' : as_text(answer));
    if (silent.empty()) return place == path ? 0 : 1;
    fmt::print(stderr, "harborline: this may be incomplete, as these regions did not answer: {}\n",
               fmt::join(silent, " "));
    return 1;
  }
};

}  // namespace harborline::cli
