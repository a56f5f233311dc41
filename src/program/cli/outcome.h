// What a command that changes a cluster prints: sentences, or with --json one object.
#pragma once

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "admin/columns.h"
#include "admin/publication.h"
#include "admin/stranding.h"
#include "admin/survey_text.h"
#include "base/counted.h"
#include "cli/cluster_options.h"

namespace harborline::cli {

class Outcome {
 public:
  void add_to(CLI::App& app) { app.add_flag("--json", as_json_, "Print JSON"); }

  void say(const std::string& sentence) { text_ += sentence + "\n"; }
  nlohmann::ordered_json& operator[](const char* field) { return json_[field]; }

  void published(const admin::Published& published) {
    const auto& [cluster, node_count, behind, exposed, stranded] = published;
    stranded_ = stranded;
    std::vector<std::string> regions;
    std::ranges::transform(exposed, std::back_inserter(regions), region_name);
    json_["cluster_version"] = cluster->version;
    json_["not_reached"] = behind;
    json_["not_stored_in"] = regions;
    say(fmt::format("Version {} of the cluster file is in use on {} of {} nodes.", cluster->version,
                    node_count - behind.size(), node_count));
    if (stranded)
      say("No node has taken it. Run `harborline publish` once they answer.");
    else if (!behind.empty())
      say(fmt::format("Not reached: {}. They get it from their peers.", admin::some_of(behind)));
    if (!regions.empty())
      say(fmt::format("Most replicas of {} have yet to store it.", admin::some_of(regions)));
    warn_if_unprotected(*cluster);
  }

  // For a publication that takes a node from its address.
  void warn_of_stranded(admin::Publication& next) {
    std::vector<std::string> names =
        admin::stranded_by(*next.before().cluster, next.draft(), next.directory().authority());
    json_["stranded_vehicles"] = names;
    if (names.empty()) return;
    std::ranges::transform(names, names.begin(), admin::printable);
    say(fmt::format(
        "No node that the key files of {} name is left, unless you have written them again: {}. Those that "
        "are parked will get no scene. Run `harborline enrol` for each, and give it the new file.",
        counted(names.size(), "vehicle"), admin::some_of(names)));
  }

  // Returns the exit status.
  int print(int status = 0) const {
    fmt::print("{}", as_json_ ? json_.dump() + "\n" : text_);
    return std::max<int>(status, stranded_);
  }

 private:
  bool as_json_ = false;
  bool stranded_ = false;
  std::string text_;
  nlohmann::ordered_json json_ = nlohmann::ordered_json::object();
};

// A revocation holds once no region has a quorum that could lack it.
inline int revocation_status(const admin::Published& published) {
  if (published.exposed.empty()) return 0;
  fmt::print(stderr,
             "Too few nodes have stored this, so the old key may still work. Start the others or mend their "
             "disks, and run `harborline publish` until it names no replicas that have yet to store it.\n");
  return 1;
}

}  // namespace harborline::cli
