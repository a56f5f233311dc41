#pragma once

#include <functional>

#include "admin/survey.h"
#include "cluster/registry.h"

namespace harborline::admin {

// Whether to go ahead with a change that looks like a mistake, such as one that would stop a region.
enum class Risk : std::uint8_t { kRefuse, kAccept };

// How far a new cluster file has got.
struct Published {
  std::shared_ptr<const cluster::Cluster> cluster;
  std::size_t node_count = 0;
  std::vector<std::string> behind;  // The nodes that don't use it yet.
  // Those in which most replicas have not stored it, and so could serve without it after a restart.
  std::vector<RegionId> exposed;
  bool stranded = false;  // Some nodes are running and none has it, so they can't get it from their peers.
};

// The next version of the cluster file, from drafting it to seeing it in use. One directory drafts one at a
// time.
class Publication {
 public:
  // The draft starts as the newest file that the directory, a node's folder in it or a running node has.
  explicit Publication(cluster::Directory directory);

  const cluster::Directory& directory() const { return directory_; }
  const Survey& before() const { return before_; }
  // Whether most of the nodes that hold replicas have said which file they have, themselves or, on this
  // machine, by their folders. If not, a later file may be in use, and the draft would be its rival.
  bool starts_from_newest() const;
  // Throws Error unless so.
  void require_newest() const;
  // For new roads. A region that is cut off would go on by the old ones, and not know whose reports it lacks.
  // Throws Error unless every region is served within a few seconds, or every node is stopped on this
  // machine.
  void require_all_served();
  // Of the directory, and of the nodes that answered.
  record::Rows rows();
  cluster::Cluster& draft() { return draft_; }
  // It knows the draft's enrolments too. Those that the draft lacks are published with it.
  cluster::Registry& registry() { return registry_; }

  // Adds to the history, in the name of the directory's operator.
  cluster::Act& note(std::string kind, std::string subject, std::string detail = {});

  // Leaves what has been noted in the directory, for the history of the next publication.
  void postpone();

  // For what must not happen unless the draft is stored. It runs before any node is told.
  void once_stored(std::function<void()> step) { steps_.push_back(std::move(step)); }

  // Signs and stores the draft, and returns once every node within reach uses it and enough have stored it.
  // The others get it from their peers when they return. Throws Error unless it starts from the newest.
  Published publish(Risk risk = Risk::kRefuse);

 private:
  Survey gather_newest();
  Survey await_spread(bool awaits_disks);
  void await_unseating();
  void list_vehicles();
  void leave_with_stopped_nodes();
  bool is_in_use(const Survey& survey);
  Published spread_in(const Survey& survey);

  cluster::Directory directory_;
  wire::SigningKey authority_;
  FileHandle lock_;
  link::OperatorClient client_;
  std::set<NodeId> heard_;
  Survey before_;
  cluster::Cluster draft_;
  cluster::Registry registry_;
  std::string operator_name_;
  std::vector<std::function<void()>> steps_;
};

// An enrolment in the audit.
std::string description_of(const cluster::Enrolment& enrolment);
// The vehicle, group and make of an act whose detail is such a description.
std::optional<cluster::Enrolment> names_in(const cluster::Act& act);

// A model is found by its make's id, which only the enrolled spelling is sure to give.
void spell_as_enrolled(judge::SensorModel& model, cluster::Registry& registry);

bool reaches_any_node(const Survey& survey);

}  // namespace harborline::admin
