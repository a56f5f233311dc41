#include "admin/publication.h"

#include <cstring>
#include <regex>

#include "admin/application.h"
#include "admin/founding.h"
#include "base/contains.h"
#include "base/error.h"
#include "base/replace_file.h"
#include "cluster/authority_link.h"
#include "cluster/cluster_codec.h"
#include "cluster/revocations.h"
#include "custody/custody.h"
#include "node/node.h"
#include "node/process_lock.h"

namespace harborline::admin {
namespace {

// For a big map to reach every node, and be checked there.
constexpr Duration kSpreadTimeout = 20s;
// For a takeover from a revoked leader, and a change of membership.
constexpr Duration kUnseatTimeout = 3s;
// For a node that has broken its link on taking the file, as it does if this operator's role has changed.
constexpr Duration kRelinkTimeout = 2s;

bool has_folder(const cluster::Directory& directory, const NodeView& view) {
  return std::filesystem::exists(directory.node(view.node.name).key_path());
}

bool runs_here(const cluster::Directory& directory, const NodeView& view) {
  return node::running_process(directory.node(view.node.name)).has_value();
}

// Such a node will start from the directory's cluster file.
bool is_stopped_here(const cluster::Directory& directory, const NodeView& view) {
  return node::is_local(view.node) && has_folder(directory, view) && !runs_here(directory, view);
}

// A revocation lists the vehicles that were waiting for a publication, and those must not hold it up.
std::size_t limit_for(const cluster::Cluster& draft, const cluster::Cluster& before) {
  const bool fills =
      draft.city->plan() != before.city->plan() || draft.vehicles.size() > before.vehicles.size();
  const bool revokes = !cluster::has_revocations_of(before, draft);
  return fills && !revokes ? cluster::kMaxClusterFileBytes : cluster::kMaxAmendedFileBytes;
}

// Of the vehicles that have never had a key. One that only the directory lists may have driven already.
void note_home_epochs(const std::map<VehicleId, cluster::Enrolment>& unlisted, const Survey& before,
                      cluster::Cluster& draft) {
  for (const auto& [id, enrolment] : draft.vehicles.changed()) {
    if (before.cluster->vehicles.contains(id) || unlisted.contains(id) || draft.sole_keys.contains(id))
      continue;
    const RegionView& home = before.regions.at(raw(custody::home_of(id, before.regions.size())));
    // Nothing is lost before the second epoch, and the file has room for fewer vehicles with it.
    if (home.leader && raw(home.epoch) > 1) draft.vehicles.set_home_epoch(id, home.epoch);
  }
}

}  // namespace

Publication::Publication(cluster::Directory directory)
    : directory_(std::move(directory)),
      authority_(directory_.authority()),
      lock_(cluster::lock(directory_.root())),
      client_(directory_),
      before_(gather_newest()),
      draft_(*before_.cluster),
      registry_(directory_, draft_) {
  const cluster::Operator* own = draft_.operator_with(directory_.operator_key().secret.public_key());
  operator_name_ = own != nullptr ? own->name : cluster::kAuthorityName;
  std::vector<cluster::Act> postponed = directory_.postponed_acts();
  if (postponed.empty()) return;
  // Those that the history has were published, and the directory was restored or the command was cut short.
  std::set<std::pair<WallTime, std::string>> known;
  for (const cluster::Act& act : cluster::whole_history(draft_)) known.emplace(act.time, act.subject);
  for (cluster::Act& act : postponed) {
    act.version = draft_.version + 1;
    if (!known.contains({act.time, act.subject})) draft_.history.push_back(std::move(act));
  }
}

// Asking is also what passes the newest file round, either way. Nodes that are stopped can't, but those of
// this machine keep theirs in their folders.
Survey Publication::gather_newest() {
  while (true) {
    Survey survey = await_spread(false);
    for (const NodeView& view : survey.nodes) {
      // A folder says nothing of a machine that it may have been copied to.
      if (!view.status && !(node::is_local(view.node) && has_folder(directory_, view))) continue;
      heard_.insert(view.node.id);
      const cluster::NodeFolder folder = directory_.node(view.node.name);
      if (!view.status && std::filesystem::exists(folder.cluster_path()))
        client_.adopt(directory_.cluster_file(folder, [&](const Error&) { heard_.erase(view.node.id); }));
    }
    if (survey.cluster == client_.cluster()) return survey;
  }
}

// A node that is silent may only be waiting behind the file, on a slow link.
Survey Publication::await_spread(bool awaits_disks) {
  const auto has_stored = [](const auto& announced) { return announced.second.stored; };
  const auto is_safe = [this](const Survey& survey) { return spread_in(survey).exposed.empty(); };
  const Instant deadline = read_clocks().mono + kSpreadTimeout;
  const Instant relinked = read_clocks().mono + kRelinkTimeout;
  const auto has_fallen_silent = [this](const NodeView& view) {
    return !view.status && std::ranges::any_of(before_.nodes, [&](const NodeView& then) {
      return then.status && then.node.id == view.node.id;
    });
  };
  return survey_until(client_, Duration{24h}, [&](const Survey& survey) {
    const bool is_late = read_clocks().mono >= deadline;
    if (awaits_disks && read_clocks().mono < relinked && std::ranges::any_of(survey.nodes, has_fallen_silent))
      return false;
    if (client_.is_sending_file()) return is_late && is_safe(survey);
    return is_late || (is_in_use(survey) && (!awaits_disks || is_safe(survey) ||
                                             std::ranges::all_of(client_.announcements(), has_stored)));
  });
}

// Until a node that this revokes has left a region, one restart may stop that.
void Publication::await_unseating() {
  std::vector<std::pair<std::size_t, NodeId>> seats;
  for (std::size_t region = 0; region < before_.regions.size(); ++region) {
    const RegionView& view = before_.regions[region];
    for (const NodeId node : view.replicas) {
      const cluster::Node* listed = draft_.find(node);
      if (view.leader && listed != nullptr && listed->is_revoked() && view.has_quorum_without(node))
        seats.emplace_back(region, node);
    }
  }
  if (seats.empty()) return;
  survey_until(client_, kUnseatTimeout, [&](const Survey& survey) {
    return std::ranges::all_of(seats, [&](const auto& seat) {
      const RegionView& view = survey.regions.at(seat.first);
      return view.leader && !contains(view.replicas, seat.second);
    });
  });
}

bool Publication::starts_from_newest() const {
  std::set<NodeId> holders;
  for (const RegionView& region : before_.regions)
    holders.insert(region.replicas.begin(), region.replicas.end());
  std::erase_if(holders, [this](NodeId id) {
    return !contains(before_.nodes, id, [](const NodeView& view) { return view.node.id; });
  });
  const std::size_t heard =
      std::ranges::count_if(holders, [this](NodeId node) { return heard_.contains(node); });
  return holders.empty() ? !heard_.empty() : 2 * heard > holders.size();
}

bool Publication::is_in_use(const Survey& survey) {
  auto announced = client_.announcements();
  const cluster::ClusterFile file = client_.file();
  return survey.cluster == file.cluster && std::ranges::all_of(survey.nodes, [&](const NodeView& view) {
           return !view.status || (view.status->cluster_version == file.edition.version &&
                                   announced[view.node.id].edition == file.edition);
         });
}

Published Publication::spread_in(const Survey& survey) {
  auto announced = client_.announcements();
  const cluster::Edition edition = client_.file().edition;
  Published published{survey.cluster, survey.nodes.size()};
  std::set<NodeId> stored;
  for (const NodeView& view : survey.nodes) {
    const link::Announcement& word = announced[view.node.id];
    const bool uses_it = view.status && word.edition == edition;
    if (!uses_it) published.behind.push_back(view.node.name);
    if (uses_it ? word.stored : is_stopped_here(directory_, view)) stored.insert(view.node.id);
  }
  for (std::size_t index = 0; index < survey.regions.size(); ++index) {
    const std::vector<NodeId>& replicas = survey.regions[index].replicas;
    const std::size_t lacking =
        std::ranges::count_if(replicas, [&](NodeId node) { return !stored.contains(node); });
    if (2 * lacking > replicas.size()) published.exposed.push_back(static_cast<RegionId>(index));
  }
  return published;
}

cluster::Act& Publication::note(std::string kind, std::string subject, std::string detail) {
  return draft_.history.emplace_back(cluster::Act{draft_.version + 1, read_clocks().wall, operator_name_,
                                                  std::move(kind), std::move(subject), std::move(detail)});
}

void Publication::list_vehicles() {
  auto recorded = registry_.unlisted();
  note_home_epochs(recorded, before_, draft_);
  // The directory may hold names that no enrolment allows, and they must not keep a revocation from the
  // nodes.
  std::erase_if(recorded, [](const auto& entry) {
    return fault_in_names(entry.second.name, entry.second.group, entry.second.make).has_value();
  });
  for (const auto& [id, enrolment] : recorded) {
    if (draft_.vehicles.contains(id)) continue;
    draft_.vehicles[id] = enrolment;
    if (const auto time = registry_.enrolled_unaudited_at(id))
      note(cluster::kEnrolled, enrolment.name, description_of(enrolment)).time = *time;
  }
  const cluster::Issuer issuer(authority_, before_.cluster);
  // Only the authority can tell whether a key that is listed as revoked is still the vehicle's latest.
  for (const auto& [id, key] : draft_.revoked_keys) {
    const auto enrolment = draft_.vehicles.find(id);
    if (enrolment && draft_.is_revoked(id, issuer.key_of(*enrolment).public_key()))
      draft_.shown_revoked.insert(id);
  }
  for (const auto& [id, enrolment] : draft_.vehicles.changed()) {
    if (before_.cluster->vehicles.find(id) == enrolment) continue;
    draft_.certificates.insert(wire::fingerprint_of(
        wire::certify(authority_, enrolment.identity(), issuer.key_of(enrolment).public_key())));
  }
}

// Or the directory's copy would be the only one, and a backup that was put in its place would undo the
// change.
void Publication::leave_with_stopped_nodes() {
  const cluster::ClusterFile file = client_.file();
  for (const NodeView& view : before_.nodes) {
    if (!is_stopped_here(directory_, view) || file.cluster->node_with(view.node.key) == nullptr) continue;
    try {
      replace_file(directory_.node(view.node.name).cluster_path(), *file.bytes, Readers::kAll);
    } catch (const Error& error) {
      fmt::print(stderr, "{} will start from the directory's cluster file: {}\n", view.node.name,
                 error.what());
    }
  }
}

void Publication::require_all_served() {
  constexpr Duration kTakeoversEndWithin = 5s;
  // A folder that is gone may have been moved, and be in use. But then this machine would take the call.
  const auto is_stopped = [this](const NodeView& view) {
    const bool is_gone = view.node.standing == cluster::Standing::kDrained && node::is_local(view.node) &&
                         view.silence == std::strerror(ECONNREFUSED);
    return !view.status && (is_gone || is_stopped_here(directory_, view));
  };
  const auto is_safe = [&](const Survey& survey) {
    return survey.all_led() || std::ranges::all_of(survey.nodes, is_stopped);
  };
  if (is_safe(before_)) return;
  require_newest();
  const Survey survey = survey_until(client_, kTakeoversEndWithin, is_safe);
  if (is_safe(survey)) return;
  throw Error(
      "only {} of {} regions are served within reach, and one beyond a cut would not learn that the roads "
      "have changed. "
      "Publish the map once `status` shows them all served",
      survey.regions_served(), survey.regions.size());
}

void Publication::require_newest() const {
  if (before_.shut_out) throw Error("{}", link::kShutOut);
  if (starts_from_newest()) return;
  throw Error("{}, so this directory's cluster file may be out of date. Try again once most nodes answer",
              reaches_any_node(before_) ? "too few nodes answer" : "no node answers");
}

record::Rows Publication::rows() {
  std::map<NodeId, host::StatusReply> statuses;
  for (const NodeView& view : before_.nodes) {
    if (view.status) statuses.emplace(view.node.id, *view.status);
  }
  return client_.level_rows(statuses, kRelinkTimeout).rows;
}

void Publication::postpone() {
  const std::span noted = std::span(draft_.history).subspan(before_.cluster->history.size());
  if (!noted.empty()) directory_.write_postponed_acts(noted);
}

Published Publication::publish(Risk risk) {
  if (risk == Risk::kRefuse) require_newest();
  list_vehicles();
  cluster::forget_erased(draft_);
  ++draft_.version;
  spell_as_enrolled(draft_.sensor_model, registry_);
  const cluster::ClusterFile file =
      cluster::open_cluster(sign_within_limit(draft_, authority_, limit_for(draft_, *before_.cluster)),
                            draft_.authority, before_.cluster.get());
  directory_.keep(file, client_.file());
  for (const auto& step : steps_) step();
  registry_.blank_out_erased();
  client_.adopt(file);
  leave_with_stopped_nodes();
  std::filesystem::remove(directory_.postponed_acts_path());

  const Survey survey = await_spread(true);
  if (!draft_.history.empty() && !contains(survey.cluster->history, draft_.history.back()))
    throw Error("another directory published at the same time, and this change was lost. Make it again");
  await_unseating();
  Published published = spread_in(survey);
  published.stranded = published.behind.size() == published.node_count &&
                       std::ranges::any_of(before_.nodes, [&](const NodeView& view) {
                         return survey.cluster->node_with(view.node.key) != nullptr &&
                                (view.status || runs_here(directory_, view));
                       });
  return published;
}

std::string description_of(const cluster::Enrolment& enrolment) {
  return fmt::format("group \"{}\", make \"{}\", {}{}", enrolment.group, enrolment.make,
                     name_of(enrolment.station), enrolment.thinned ? ", thinned" : "");
}

std::optional<cluster::Enrolment> names_in(const cluster::Act& act) {
  static const std::regex kDescription(R"re(group "(.*)", make "(.*)", .*)re");
  std::smatch found;
  if (!std::regex_match(act.detail, found, kDescription)) return std::nullopt;
  return cluster::Enrolment{act.subject, found[1], found[2]};
}

void spell_as_enrolled(judge::SensorModel& model, cluster::Registry& registry) {
  for (auto& [id, make] : std::exchange(model.makes, {})) {
    make.name = registry.make_as_enrolled(make.name);
    model.put(std::move(make));
  }
}

bool reaches_any_node(const Survey& survey) {
  return std::ranges::any_of(survey.nodes, [](const NodeView& view) { return view.status.has_value(); });
}

}  // namespace harborline::admin
