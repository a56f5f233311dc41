#include "gateway/pages.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "admin/columns.h"

namespace harborline::gateway {
namespace {

using Json = nlohmann::json;

std::vector<std::string> troubles_of(const Snapshot& snapshot) {
  std::vector<std::string> troubles;
  if (snapshot.is_stuck) troubles.emplace_back("A thread is stuck.");
  if (snapshot.is_warming_up) troubles.emplace_back("It has just started.");
  if (snapshot.lacks_scenes)
    troubles.emplace_back("It gets no fresh scene to publish. Check its clock, and the cluster.");
  if (snapshot.has_lost_cluster)
    troubles.emplace_back("No node serves it. Check its key, its clock and the cluster.");
  troubles.insert(troubles.end(), snapshot.broker_troubles.begin(), snapshot.broker_troubles.end());
  if (!snapshot.file_fault.empty()) troubles.push_back(snapshot.file_fault);
  return troubles;
}

std::string metrics_of(const Snapshot& snapshot) {
  const Tally& tally = snapshot.tally;
  std::string page;
  const auto head = [&](std::string_view name, std::string_view help) {
    page += fmt::format("# HELP harborline_gateway_{0} {1}\n# TYPE harborline_gateway_{0} {2}\n", name, help,
                        name.ends_with("_total") ? "counter" : "gauge");
  };
  const auto plain = [&](std::string_view name, std::string_view help, auto value) {
    head(name, help);
    page += fmt::format("harborline_gateway_{} {}\n", name, value);
  };
  const auto labelled = [&](std::string_view name, std::string_view help, std::string_view label,
                            const auto& names, const auto& values) {
    head(name, help);
    for (std::size_t index = 0; index < names.size(); ++index)
      page +=
          fmt::format("harborline_gateway_{}{{{}=\"{}\"}} {}\n", name, label, names[index], values[index]);
  };
  labelled("messages_total", "Messages, by what became of them.", "fate", kFateNames, tally.messages);
  labelled("refusals_total", "Reports that a node refused.", "cause", kRefusalNames, tally.refusals);
  plain("receive_drops_total", "Datagrams that the kernel had no room for.", snapshot.receive_drops);
  plain("unbound_reports_total", "Reports of senders that weigh nothing.", tally.unbound_reports);
  plain("reports_after_loss_total", "Thinned reports that were marked as following a loss.",
        tally.reports_after_loss);
  plain("answered_reports_total", "Reports that a fresh frame with trust answered.", tally.answered);
  plain("unanswered_reports_total", "Reports that none did.", tally.unanswered);
  plain("scenes_total", "Fresh scenes that it got for publishing.", snapshot.scenes->scenes.load());
  plain("withheld_scenes_total", "Stale or degraded ones.", snapshot.scenes->withheld.load());
  plain("published_scenes_total", "Scenes given to each output. One that stands by gives none.",
        snapshot.scenes->published.load());
  plain("bound_senders", "Vehicles heard in the last minute.", tally.bound_senders);
  plain("unbound_senders", "Other senders being carried.", tally.unbound_senders);
  plain("bindings", "Pseudonyms that are bound to its vehicles.", snapshot.bindings);
  plain("clock_offset_seconds", "The cluster's time of day, less its own.", seconds(tally.clock_offset));
  plain("healthy", "Whether /health says so.", troubles_of(snapshot).empty() ? 1 : 0);
  return page;
}

Json status_of(const Snapshot& snapshot) {
  const Tally& tally = snapshot.tally;
  Json messages;
  for (std::size_t index = 0; index < kFateNames.size(); ++index)
    messages[kFateNames[index]] = tally.messages[index];
  std::vector<Complaint> complaints = tally.complaints;
  std::ranges::stable_sort(complaints, {}, [](const Complaint& one) {
    return std::pair(!one.is_bound, std::string_view(one.sender));
  });
  Json faults = Json::array();
  for (const Complaint& one : complaints)
    faults.push_back({{"sender", one.sender},
                      {"bound", one.is_bound},
                      {"check", one.check},
                      {"fault", one.fault},
                      {"messages", one.messages}});
  return {{"gateway", snapshot.name},
          {"troubles", troubles_of(snapshot)},
          {"vehicles", snapshot.vehicles},
          {"bindings", snapshot.bindings},
          {"bound_senders", tally.bound_senders},
          {"unbound_senders", tally.unbound_senders},
          {"clock_offset", seconds(tally.clock_offset)},
          {"answered", tally.answered},
          {"unanswered", tally.unanswered},
          {"messages", messages},
          {"faults", faults}};
}

}  // namespace

http::Response page_of(const std::string& path, const Snapshot& snapshot) {
  if (path == "/metrics") return {200, "text/plain; version=0.0.4", metrics_of(snapshot)};
  if (path == "/status")
    return {200, "application/json",
            status_of(snapshot).dump(2, ' ', false, Json::error_handler_t::replace) + '\n'};
  if (path != "/health") return {.status = 404, .body = "Try /metrics, /health or /status.\n"};
  const std::vector<std::string> troubles = troubles_of(snapshot);
  if (troubles.empty()) return {.body = "ok\n"};
  return {.status = 503, .body = fmt::format("{}\n", fmt::join(troubles, "\n"))};
}

std::string status_text(const Json& status) {
  const auto count = [&](const char* key) { return status.at(key).dump(); };
  std::string text =
      fmt::format("The gateway {} hears {} of its {} vehicles, and {} unbound senders. It has {} bindings.\n",
                  admin::printable(status.at("gateway")), count("bound_senders"), count("vehicles"),
                  count("unbound_senders"), count("bindings"));
  std::vector<std::string> fates;
  for (const auto& fate : status.at("messages").items()) {
    if (fate.value() != 0)
      fates.push_back(fmt::format("{} {}", fate.value().dump(), admin::printable(fate.key())));
  }
  text += fates.empty() ? "No message has come.\n"
                        : fmt::format("Messages: {}.\nThe cluster answered {} reports in time, and not {}.\n",
                                      fmt::join(fates, ", "), count("answered"), count("unanswered"));
  if (const double offset_s = status.at("clock_offset"); offset_s != 0)
    text += fmt::format("Its clock is {:.1f} s {}, so it goes by the cluster's.\n", std::abs(offset_s),
                        offset_s > 0 ? "slow" : "fast");
  for (const Json& trouble : status.at("troubles")) text += admin::printable(trouble) + '\n';
  std::vector<admin::Row> rows{{"sender", "check", "messages", "fault"}};
  for (const Json& fault : status.at("faults")) {
    rows.push_back({(fault.at("bound") ? "" : "unbound, from ") + fault.at("sender").get<std::string>(),
                    fault.at("check"), fault.at("messages") == 0 ? "" : fault.at("messages").dump(),
                    fault.at("fault")});
  }
  return rows.size() == 1 ? text : text + '\n' + admin::columns(std::move(rows));
}

}  // namespace harborline::gateway
