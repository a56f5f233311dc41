#pragma once

#include <functional>

#include "admin/survey.h"
#include "base/file.h"
#include "cluster/registry.h"

namespace harborline::admin {

// Whether to go ahead with a change that looks like a mistake, such as one that would stop a region.
enum class Risk : std::uint8_t { kRefuse, kAccept };

// The next version of the cluster file, from drafting it to seeing it in use. One directory drafts one at a
// time.
class Publication {
 public:
  // The draft starts as the newest file that the directory, a node's folder in it or a running node has.
  explicit Publication(cluster::Directory directory);

  const cluster::Directory& directory() const { return directory_; }
  const Survey& before() const { return before_; }
  cluster::Cluster& draft() { return draft_; }
  // It knows the draft's enrolments too. Those that the draft lacks are published with it.
  cluster::Registry& registry() { return registry_; }

  // Adds to the history, in the name of the directory's operator.
  void note(std::string kind, std::string subject, std::string detail = {});

  // For what must not happen unless the draft is stored. It runs before any node is told.
  void once_stored(std::function<void()> step) { steps_.push_back(std::move(step)); }

  // Signs and stores the draft, and returns once every node within reach uses it. The others get it from
  // their peers when they return. Throws Error if no node can say what it has, since a draft from a stale
  // copy would undo later changes, revocations among them.
  Survey publish(Risk risk = Risk::kRefuse);

 private:
  void list_vehicles();

  cluster::Directory directory_;
  wire::SigningKey authority_;
  FileHandle lock_;
  Survey before_;
  cluster::Cluster draft_;
  cluster::Registry registry_;
  std::string operator_name_;
  std::vector<std::function<void()>> steps_;
};

// Asking is also what passes the newest file round, either way.
Survey survey_in_agreement(const cluster::Directory& directory);

bool reaches_any_node(const Survey& survey);

// The nodes that don't use the survey's cluster file yet.
std::vector<std::string> nodes_behind(const Survey& survey);

}  // namespace harborline::admin
