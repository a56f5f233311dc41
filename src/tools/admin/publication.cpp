#include "admin/publication.h"

#include <sys/file.h>

#include <cstring>

#include "admin/founding.h"
#include "base/error.h"

namespace harborline::admin {
namespace {

// For a big map to reach every node, and be checked there.
constexpr Duration kSpreadTimeout = 20s;

FileHandle lock(const std::filesystem::path& folder) {
  FileHandle file(std::fopen(folder.c_str(), "re"), [](std::FILE* opened) { return std::fclose(opened); });
  if (!file || flock(fileno(file.get()), LOCK_EX) != 0)
    throw Error("{}: {}", folder.string(), std::strerror(errno));
  return file;
}

bool all_agree(const Survey& survey) {
  return std::ranges::all_of(survey.nodes, [&](const NodeView& view) {
    return !view.status || view.status->cluster_version == survey.cluster->version;
  });
}

bool has_folder(const cluster::Directory& directory, const NodeView& view) {
  return std::filesystem::exists(directory.node(view.node.name).key_path());
}

// Nodes that are stopped can't pass on a newer file, but those of this machine keep it in their folders.
Survey with_stored_files(const cluster::Directory& directory, Survey survey) {
  if (reaches_any_node(survey)) return survey;
  for (const NodeView& view : survey.nodes) {
    const cluster::NodeFolder folder = directory.node(view.node.name);
    if (!has_folder(directory, view) || !std::filesystem::exists(folder.cluster_path())) continue;
    const auto stored = directory.cluster_file(folder).cluster;
    if (stored->version > survey.cluster->version) survey.cluster = stored;
  }
  return survey;
}

}  // namespace

Survey survey_in_agreement(const cluster::Directory& directory) {
  link::OperatorClient client(directory);
  return survey_until(client, kSpreadTimeout, all_agree);
}

Publication::Publication(cluster::Directory directory)
    : directory_(std::move(directory)),
      authority_(directory_.authority()),
      lock_(lock(directory_.root())),
      before_(with_stored_files(directory_, survey_in_agreement(directory_))),
      draft_(*before_.cluster),
      registry_(directory_) {
  registry_.adopt(draft_);
  const cluster::Operator* own = draft_.operator_with(directory_.operator_key().secret.public_key());
  operator_name_ = own != nullptr ? own->name : "authority";
}

void Publication::note(std::string kind, std::string subject, std::string detail) {
  draft_.history.push_back({draft_.version + 1, read_clocks().wall, operator_name_, std::move(kind),
                            std::move(subject), std::move(detail)});
}

void Publication::list_vehicles() {
  draft_.vehicles.merge(registry_.all());
  const cluster::Issuer issuer(authority_, before_.cluster);
  for (const auto& [id, enrolment] : draft_.vehicles) {
    const auto listed = before_.cluster->vehicles.find(id);
    if (listed != before_.cluster->vehicles.end() && listed->second == enrolment) continue;
    draft_.certificates.insert(wire::fingerprint_of(
        wire::certify(authority_, enrolment.identity(), issuer.key_of(enrolment).public_key())));
  }
}

Survey Publication::publish(Risk risk) {
  const auto is_here = [this](const NodeView& view) { return has_folder(directory_, view); };
  if (risk == Risk::kRefuse && !reaches_any_node(before_) && !std::ranges::all_of(before_.nodes, is_here))
    throw Error(
        "no node answers, so this directory's cluster file may be out of date. Try again once one does");
  ++draft_.version;
  list_vehicles();
  write_cluster(directory_, draft_, authority_);
  for (const auto& step : steps_) step();
  return survey_in_agreement(directory_);
}

bool reaches_any_node(const Survey& survey) {
  return std::ranges::any_of(survey.nodes, [](const NodeView& view) { return view.status.has_value(); });
}

std::vector<std::string> nodes_behind(const Survey& survey) {
  std::vector<std::string> names;
  for (const NodeView& view : survey.nodes) {
    if (!view.status || view.status->cluster_version < survey.cluster->version)
      names.push_back(view.node.name);
  }
  return names;
}

}  // namespace harborline::admin
