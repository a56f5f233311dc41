#include "admin/advice.h"

#include "admin/columns.h"
#include "admin/survey_text.h"
#include "base/contains.h"
#include "base/counted.h"
#include "base/utc.h"
#include "node/node.h"
#include "replica/timing.h"

namespace harborline::admin {
namespace {

// That has no probation, so a loss takes vehicles' weight until an operator acts.
constexpr const char* kUnderFormat5 =
    "Compare the flags with your last audit export. `harborline upgrade --force` then merges back every flag "
    "that is left, and lets the others earn their weight again.";

std::string span_text(Duration span) {
  if (span < 2min) return fmt::format("{} s", span / 1s);
  return span < 2h ? fmt::format("{} min", span / 1min) : fmt::format("{} h", span / 1h);
}

std::string silence_of(const Survey& survey, const NodeView& view) {
  const std::string cause = fmt::format("It does not answer: {}.", view.silence);
  if (const auto heard = last_heard(survey, view.node.id)) {
    return fmt::format("{} Its peers last heard it at {}, {} ago.", cause, utc_text(*heard),
                       span_text(survey.taken - *heard));
  }
  std::optional<Duration> longest_up;
  for (const NodeView& other : survey.nodes) {
    if (other.status) longest_up = std::max(longest_up.value_or(0s), other.status->uptime);
  }
  if (!longest_up) {
    return cause +
           " No other node answers either, so it is not known since when. If every node has moved, copy a "
           "newer `cluster` file into this directory.";
  }
  return fmt::format("{} No peer that answers has heard it since they started, at {} or later.", cause,
                     utc_text(survey.taken - *longest_up));
}

std::string outlook_without(const Survey& survey, NodeId node) {
  std::size_t stopped = 0;
  std::size_t short_of_it = 0;
  std::size_t with_spare = 0;
  for (const RegionView& region : survey.regions) {
    if (!contains(region.replicas, node)) continue;
    const auto is_spare = [&](const NodeView& other) {
      return other.status && other.status->disk_failure.empty() &&
             other.node.standing == cluster::Standing::kActive && !contains(region.replicas, other.node.id);
    };
    ++(region.leader ? short_of_it : stopped);
    with_spare += region.leader && std::ranges::any_of(survey.nodes, is_spare) ? 1 : 0;
  }
  std::vector<std::string> parts;
  if (stopped > 0)
    parts.push_back(
        fmt::format("Trusted scenes stop in {} until enough replicas are back.", counted(stopped, "region")));
  if (with_spare > 0) {
    parts.push_back(fmt::format("Others go on serving {}, and within about {} a spare node takes its place.",
                                counted(with_spare, "region"), span_text(replica::kAbsence)));
  }
  if (short_of_it > with_spare) {
    parts.push_back(fmt::format("Others go on serving {} with one replica fewer, as there is no spare node.",
                                counted(short_of_it - with_spare, "region")));
  }
  if (parts.empty())
    return "Other nodes have all of its regions, and it gets its share again when it is back.";
  return fmt::to_string(fmt::join(parts, " "));
}

std::string advice_on_behind(const cluster::Cluster& cluster, const std::vector<VehicleId>& vehicles) {
  std::vector<std::string> names;
  for (const VehicleId vehicle : vehicles) {
    const auto enrolled = cluster.vehicles.find(vehicle);
    names.push_back(enrolled ? printable(enrolled->name) : fmt::format("{:016x}", raw(vehicle)));
  }
  std::ranges::sort(names);
  return fmt::format("These vehicles have no weight, because a later record of each was lost: {}. {}",
                     fmt::join(names, ", "), kUnderFormat5);
}

}  // namespace

std::optional<WallTime> last_heard(const Survey& survey, NodeId node) {
  std::optional<WallTime> last;
  for (const NodeView& peer : survey.nodes) {
    if (peer.status && peer.status->heard_ago.contains(node))
      last = std::max(last, std::optional(survey.taken - peer.status->heard_ago.at(node)));
  }
  return last;
}

std::optional<Advice> advice_on(const Survey& survey, const NodeView& view) {
  if (!view.status) {
    const char* start = node::is_local(view.node)
                            ? "Start it with `harborline up`, or resume it if it is paused."
                            : "Check its power and network, and `systemctl status harborline` there.";
    return Advice{silence_of(survey, view), outlook_without(survey, view.node.id),
                  fmt::format("{} If its machine is lost for good, use `harborline nodes replace`.", start)};
  }
  if (view.status->disk_failure.empty()) return std::nullopt;
  return Advice{fmt::format("Its disk is full or has failed: {}.", view.status->disk_failure),
                outlook_without(survey, view.node.id),
                "Free some space, or change the disk. The node rejoins by itself once it can write."};
}

std::vector<std::string> alarms_of(const Survey& survey, RegionId region) {
  std::vector<std::string> alarms;
  for (const NodeView& view : survey.nodes) {
    if (!view.status) continue;
    for (const host::Rollback& rollback : view.status->rollbacks) {
      if (rollback.region != region) continue;
      if (rollback.lacks_commits)
        alarms.push_back(
            fmt::format("It has lost commits, so its vehicles have no weight. {}", kUnderFormat5));
      if (rollback.seen) {
        alarms.push_back(fmt::format(
            "At {}, its disks were found to be old or lost. Flags come back by themselves from any node or "
            "administrator that has them, but their evidence and rows of the audit may be missing.",
            utc_text(*rollback.seen)));
      }
      if (!rollback.behind.empty()) alarms.push_back(advice_on_behind(*survey.cluster, rollback.behind));
    }
  }
  return alarms;
}

}  // namespace harborline::admin
