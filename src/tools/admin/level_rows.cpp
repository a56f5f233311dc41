#include "admin/level_rows.h"

#include "admin/survey_text.h"

namespace harborline::admin {
namespace {

// A node says within this whether its disk has taken them.
constexpr Duration kReplyTimeout = 6s;
constexpr int kTries = 3;

}  // namespace

record::Rows level_rows(link::OperatorClient& client, const Survey& survey, const record::Rows& more) {
  std::vector<NodeId> nodes;
  for (const NodeView& view : survey.nodes) {
    if (view.status) nodes.push_back(view.node.id);
  }
  link::LevelRows level;
  for (int tries = 0; tries < kTries; ++tries) {
    level = client.level_rows(client.statuses(nodes, kReplyTimeout), kReplyTimeout, more);
    if (level.not_level.empty()) return std::move(level.rows);
  }
  client.require_allowed(host::OfferRows{});
  std::vector<std::string> names;
  names.reserve(level.not_level.size());
  for (const NodeId node : level.not_level) names.push_back(survey.cluster->name_of(node));
  throw Error("{} did not store the flags' rows. Check the disk and the network there, or stop it",
              some_of(names));
}

}  // namespace harborline::admin
