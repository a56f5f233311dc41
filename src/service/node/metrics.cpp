#include "node/metrics.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "cluster/makes.h"
#include "host/vitals.h"

namespace harborline::node {
namespace {

std::uint64_t total(const NodeSnapshot& node, const auto& field) {
  std::uint64_t sum = 0;
  for (const LaneSnapshot& lane : node.lanes) sum += field(lane);
  return sum;
}

region::Histogram joined(const NodeSnapshot& node, const auto& field) {
  region::Histogram whole;
  for (const LaneSnapshot& lane : node.lanes) {
    const region::Histogram& part = field(lane);
    for (std::size_t bucket = 0; bucket < part.counts.size(); ++bucket)
      whole.counts[bucket] += part.counts[bucket];
    whole.sum += part.sum;
  }
  return whole;
}

// A name that ends in _total is a counter, and any other a gauge.
struct LaneMetric {
  std::string_view name;
  std::string_view help;
  std::uint64_t (*value)(const LaneSnapshot&);
};

#define FIELD(path) [](const LaneSnapshot& lane) -> std::uint64_t { return lane.path; }
constexpr std::array kLaneMetrics{
    LaneMetric{"reports_total", "Reports accepted from vehicles.", FIELD(host.regions.reports)},
    LaneMetric{"views_total", "Reports passed on by neighbouring regions.", FIELD(host.regions.views)},
    LaneMetric{"relayed_reports_total", "Reports relayed to a region's leader.", FIELD(host.relayed)},
    LaneMetric{"steered_reports_total", "Reports answered only with where to send.", FIELD(host.steered)},
    LaneMetric{"wrong_clock_reports_total", "Reports dated in the future.",
               FIELD(host.regions.wrong_clock_reports)},
    LaneMetric{"frames_total", "Frames cut.", FIELD(host.regions.frames)},
    LaneMetric{"stale_answers_total", "Scenes sent marked stale.", FIELD(host.regions.stale_answers)},
    LaneMetric{"degraded_answers_total", "Scenes sent without trust.", FIELD(host.regions.degraded_answers)},
    LaneMetric{"truncated_answers_total", "Scenes sent that may lack objects.",
               FIELD(host.regions.truncated_answers)},
    LaneMetric{"unjudged_reports_total", "Accepted reports that were shown and not judged, for lack of time.",
               FIELD(host.regions.unjudged_reports)},
    LaneMetric{"null_trust_reports_total", "Accepted reports that had no weight.",
               FIELD(host.regions.null_trust_reports)},
    LaneMetric{"rollbacks_total", "Signs that a region has lost synced records.",
               FIELD(host.regions.rollbacks)},
    LaneMetric{"regions_rolled_back", "Regions led here whose alarm for lost records is on.",
               FIELD(host.regions_rolled_back)},
    LaneMetric{"flags_total", "Flags raised.", FIELD(host.regions.flags)},
    LaneMetric{"handoffs_total", "Dossiers handed to another region.", FIELD(host.regions.handoffs)},
    LaneMetric{"takeovers_total", "Times that this node began to lead a region.", FIELD(host.takeovers)},
    LaneMetric{"regions_led", "Regions that this node leads.", FIELD(host.regions_led)},
    LaneMetric{"regions_unserved", "Regions led whose vehicles get hardly any fresh scene.",
               FIELD(host.regions_unserved)},
    LaneMetric{"regions_degraded", "Regions led without a majority.", FIELD(host.regions_degraded)},
    LaneMetric{"regions_backed_off", "Regions led here whose quorum has lately been slow or silent.",
               FIELD(host.regions_backed_off)},
    LaneMetric{"replicas_recovering", "Replicas that don't count yet.", FIELD(host.replicas_recovering)},
    LaneMetric{"dossiers_held", "Vehicles being judged here.", FIELD(host.dossiers_held)},
    LaneMetric{"second_tier_pairs", "Vehicle-object pairs in the second tier.",
               FIELD(host.second_tier_pairs)},
    LaneMetric{"load_cores", "What the regions that are led here cost.", FIELD(host.load)},
    LaneMetric{"clerks", "Further engines that judge crowded regions.", FIELD(host.clerks)},
    LaneMetric{"datagrams_received_total", "Datagrams read.", FIELD(host.datagrams)},
    LaneMetric{"datagrams_sent_total", "Datagrams sent.", FIELD(socket.datagrams_sent)},
    LaneMetric{"datagram_received_bytes_total", "Payload of datagrams read.", FIELD(socket.bytes_received)},
    LaneMetric{"datagram_sent_bytes_total", "Payload of datagrams sent.", FIELD(socket.bytes_sent)},
    LaneMetric{"receive_drops_total", "Datagrams that the kernel dropped unread.",
               FIELD(socket.receive_drops)},
    LaneMetric{"send_drops_total", "Datagrams that the kernel would not send.", FIELD(socket.send_drops)},
    LaneMetric{"links", "Open links to other nodes.", FIELD(links)},
    LaneMetric{"links_lost_total", "Times that a peer became unreachable.", FIELD(loop.links_lost)},
    LaneMetric{"link_sent_bytes_total", "Messages sent to other nodes.", FIELD(loop.message_bytes_sent)},
    LaneMetric{"messages_dropped_total", "Messages dropped for a dead link or a backlog.",
               FIELD(loop.messages_dropped)},
    LaneMetric{"messages_expired_total", "Views and reports that waited too long for a full link.",
               FIELD(messages_expired)},
    LaneMetric{"malformed_messages_total", "Nodes' messages that did not parse.",
               FIELD(host.malformed_messages)},
};
#undef FIELD

class Page {
 public:
  void scalar(std::string_view name, std::string_view help, auto value) {
    heading(name, help, name.ends_with("_total") ? "counter" : "gauge");
    sample(name, "", value);
  }

  void histogram(std::string_view name, std::string_view help, const region::Histogram& histogram) {
    heading(name, help, "histogram");
    std::uint64_t count = 0;
    for (std::size_t bucket = 0; bucket < region::Histogram::kUpperBounds.size(); ++bucket) {
      count += histogram.counts[bucket];
      sample(name, fmt::format("_bucket{{le=\"{:g}\"}}", seconds(region::Histogram::kUpperBounds[bucket])),
             count);
    }
    count += histogram.counts.back();
    sample(name, "_bucket{le=\"+Inf\"}", count);
    sample(name, "_sum", seconds(histogram.sum));
    sample(name, "_count", count);
  }

  void heading(std::string_view name, std::string_view help, std::string_view type) {
    text_ += fmt::format("# HELP harborline_{0} {1}\n# TYPE harborline_{0} {2}\n", name, help, type);
  }
  void sample(std::string_view name, std::string_view suffix, auto value) {
    text_ += fmt::format("harborline_{}{} {}\n", name, suffix, value);
  }
  std::string take() { return std::move(text_); }

 private:
  std::string text_;
};

void add_lane_metrics(const NodeSnapshot& node, Page& page) {
  for (const LaneMetric& metric : kLaneMetrics)
    page.scalar(metric.name, metric.help, total(node, metric.value));
  page.heading("refusals_total", "Datagrams and reports refused.", "counter");
  for (std::size_t cause = 0; cause < kRefusalNames.size(); ++cause) {
    page.sample("refusals_total", fmt::format("{{cause=\"{}\"}}", kRefusalNames[cause]),
                total(node, [cause](auto& lane) { return lane.host.regions.refused[cause]; }));
  }
  page.histogram("answer_seconds", "From a report's arrival to its frame.",
                 joined(node, [](auto& lane) { return lane.host.regions.answer_time; }));
  page.histogram("commit_seconds", "From proposing a round to its commit on a majority.",
                 joined(node, [](auto& lane) { return lane.host.regions.commit_time; }));
  page.histogram("turn_seconds", "One turn of a lane's loop.",
                 joined(node, [](auto& lane) { return lane.loop.turn_time; }));
  const auto offset_of = [](const LaneSnapshot& lane) { return lane.host.clock_offset; };
  const auto farthest = std::ranges::max(node.lanes, {}, [&](auto& lane) { return abs(offset_of(lane)); });
  page.scalar("clock_offset_seconds", "The vehicles' time of day, less the node's.",
              seconds(offset_of(farthest)));
}

std::string label(std::string_view name, const std::string& value) {
  return fmt::format("{}=\"{}\"", name,
                     absl::StrReplaceAll(value, {{"\\", "\\\\"}, {"\"", "\\\""}, {"\n", "\\n"}}));
}

void add_versions(const std::vector<cluster::MakeInUse>& makes, Page& page) {
  page.heading("build_info", "The software's version.", "gauge");
  page.sample("build_info", fmt::format("{{{}}}", label("version", std::string(host::software_version()))),
              1);
  page.heading("sensor_model_info", "The model by which each make is judged.", "gauge");
  for (const cluster::MakeInUse& make : makes) {
    page.sample("sensor_model_info",
                fmt::format("{{{},{},{}}}", label("make", make.make), label("model", make.model),
                            label("version", make.version)),
                1);
  }
}

void add_driving(const NodeSnapshot& node, const std::vector<cluster::MakeInUse>& makes, Page& page) {
  region::DrivingByMake driving;
  for (const LaneSnapshot& lane : node.lanes) region::add_to(driving, lane.host.regions.driving);
  const auto add = [&](std::string_view name, std::string_view help, const auto& value_of) {
    page.heading(name, help, "counter");
    for (const cluster::MakeInUse& make : makes)
      page.sample(name, fmt::format("{{{}}}", label("make", make.make)), value_of(driving[make.id]));
  };
  add("judged_seconds_total", "Driving that was judged here.", [](auto& own) { return seconds(own.judged); });
  add("flagged_vehicles_total", "Times that a vehicle with no flag got one.",
      [](auto& own) { return own.flagged; });
}

void add_zones(const NodeSnapshot& node, Page& page) {
  page.heading("regions_needing_zone", "Regions led here that the zone's loss would stop.", "gauge");
  for (const std::string& zone : node.cluster->zones()) {
    page.sample("regions_needing_zone", fmt::format("{{{}}}", label("zone", zone)),
                total(node, [&](auto& lane) {
                  const auto found = lane.host.regions_needing_zone.find(zone);
                  return found != lane.host.regions_needing_zone.end() ? found->second : 0;
                }));
  }
}

}  // namespace

std::string metrics_text(const NodeSnapshot& node) {
  Page page;
  add_lane_metrics(node, page);
  page.scalar("lanes_stuck", "Lanes that did not answer within a second.", node.stuck_lanes);
  page.scalar("healthy", "1 if the health endpoint finds nothing wrong.", ailments_of(node).empty() ? 1 : 0);
  page.scalar("cluster_version", "The version of the cluster file in use.", node.cluster->version);
  const std::vector<cluster::MakeInUse> makes = cluster::makes_in_use(*node.cluster);
  add_versions(makes, page);
  add_driving(node, makes, page);
  add_zones(node, page);
  page.scalar("regions", "Regions in the whole city.", node.cluster->city->region_count());
  page.scalar("links_refused_total", "Callers that did not prove a listed key.", node.links_refused);
  page.scalar("feed_drops_total", "Records dropped because an operator read too slowly.",
              node.replies_dropped);
  page.scalar("disk_failed", "1 while the disk has this node's replicas out.",
              node.disk.failure.empty() ? 0 : 1);
  if (node.disk_space.available != UINTMAX_MAX)
    page.scalar("disk_free_bytes", "Space left for the store.", node.disk_space.available);
  page.scalar("store_set_aside", "1 if the store was damaged at this start.", node.disk.set_aside ? 1 : 0);
  page.scalar("disk_written_bytes_total", "All that the node has written to its disk.",
              node.disk.bytes_written);
  page.histogram("sync_seconds", "One group of writes and its sync.", node.disk.sync_time);
  page.scalar("cpu_seconds_total", "CPU time of the process.", node.cpu_s);
  page.scalar("resident_bytes", "Resident memory of the process.", node.resident_bytes);
  return page.take();
}

std::string ailments_of(const NodeSnapshot& node) {
  std::string lines;
  const auto add = [&lines](std::uint64_t count, std::string_view what) {
    if (count > 0) lines += fmt::format("{}: {}\n", what, count);
  };
  if (!node.disk.failure.empty()) lines += fmt::format("the disk has failed: {}\n", node.disk.failure);
  add(total(node, [](auto& lane) { return lane.host.regions_rolled_back; }),
      "regions whose alarm for lost records is on");
  add(node.stuck_lanes, "lanes that don't answer");
  add(total(node, [](auto& lane) { return lane.host.regions_degraded; }), "regions led without a majority");
  add(total(node, [](auto& lane) { return lane.host.regions_unserved; }),
      "regions whose vehicles get hardly any fresh scene");
  add(total(node, [](auto& lane) { return lane.host.replicas_recovering; }), "replicas still recovering");
  return lines;
}

}  // namespace harborline::node
