// What a command that changes a cluster prints: sentences, or with --json one object.
#pragma once

#include <CLI/App.hpp>
#include <nlohmann/json.hpp>

#include "admin/publication.h"
#include "admin/survey_text.h"
#include "cli/cluster_options.h"

namespace harborline::cli {

class Outcome {
 public:
  void add_to(CLI::App& app) { app.add_flag("--json", as_json_, "Print JSON"); }

  void say(const std::string& sentence) { text_ += sentence + "\n"; }
  nlohmann::ordered_json& operator[](const char* field) { return json_[field]; }

  void published(const admin::Survey& survey) {
    const std::vector<std::string> behind = admin::nodes_behind(survey);
    json_["cluster_version"] = survey.cluster->version;
    json_["not_reached"] = behind;
    say(fmt::format("Version {} of the cluster file is in use on {} of {} nodes.", survey.cluster->version,
                    survey.nodes.size() - behind.size(), survey.nodes.size()));
    if (!behind.empty())
      say(fmt::format("Not reached: {}. They get it from their peers.", admin::some_of(behind)));
    warn_if_unprotected(*survey.cluster);
  }

  // Returns `status`.
  int print(int status = 0) const {
    fmt::print("{}", as_json_ ? json_.dump() + "\n" : text_);
    return status;
  }

 private:
  bool as_json_ = false;
  std::string text_;
  nlohmann::ordered_json json_ = nlohmann::ordered_json::object();
};

// The nodes may hold a later cluster file than this directory, so a revocation that none has taken is in
// doubt.
inline int revocation_status(const admin::Survey& survey) {
  const bool all_start_from_here = std::ranges::all_of(survey.cluster->nodes, node::is_local);
  if (all_start_from_here || admin::nodes_behind(survey).size() < survey.nodes.size()) return 0;
  fmt::print(stderr,
             "No node has taken this, so the old key may still work. Run it again once one answers.\n");
  return 1;
}

}  // namespace harborline::cli
