#include "admin/vouching.h"
#include "cli/command.h"
#include "cli/outcome.h"
#include "host/signed_vouch.h"

namespace harborline::cli {
namespace {

struct Options {
  std::filesystem::path directory;
  std::vector<std::string> regions;
  std::string reason;
  bool force = false;
  Outcome outcome;
};

int run(Options& options) {
  const cluster::Directory directory(options.directory);
  link::OperatorClient client(directory);
  std::vector<RegionId> regions;
  regions.reserve(options.regions.size());
  for (const std::string& name : options.regions)
    regions.push_back(admin::region_named(*client.cluster()->city, name));
  const auto sign = [&](RegionId region) {
    return host::signed_vouch({region, options.reason, directory.operator_key().secret.public_key()},
                              directory.authority());
  };
  const std::vector<admin::Vouched> outcomes =
      admin::vouch(client, regions, sign, options.force ? admin::Risk::kAccept : admin::Risk::kRefuse);
  admin::fence(directory, outcomes);

  options.outcome["regions"] = nlohmann::json::array();
  if (outcomes.empty()) options.outcome.say("Every region is served, so there is nothing to vouch for.");
  for (const auto& [region, served, refusal, restarted_in] : outcomes) {
    const std::string name = region_name(region);
    options.outcome["regions"].push_back(
        {{"region", name}, {"vouched", refusal.empty()}, {"served", served}, {"refusal", refusal}});
    const char* result =
        served ? "served again" : "vouched for, and still not served: see `harborline status`";
    options.outcome.say(fmt::format("{}: {}", name, refusal.empty() ? result : refusal));
  }
  const auto is_mended = [](const admin::Vouched& each) { return each.restarted_in.has_value(); };
  if (std::ranges::any_of(outcomes, is_mended)) {
    options.outcome.say(
        "Their vehicles are on probation, and earn their weight again by agreeing with witnesses. Have each "
        "other administrator run `harborline status`, which brings back any flag that only they have seen.");
  }
  return options.outcome.print(std::ranges::all_of(outcomes, is_mended) ? 0 : 1);
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  CLI::App* which = app.add_option_group("Which regions")->require_option(1);
  which->add_option("--region", options->regions, "As `status` names them");
  which->add_flag("--all-stuck")->description("Every region that is not served");
  app.add_option("--reason", options->reason, "Why the missing disks won't return, for the record")
      ->required();
  app.add_flag("--force", options->force, "Even if most of the panel does not answer");
  options->outcome.add_to(app);
  app.footer("What only the missing disks held is lost. A flag stays if any node or administrator has it.");
  return [options] { return run(*options); };
}

const Command kVouch{"vouch", "Restart a stuck region from the newest disk within reach, on the record",
                     declare};

}  // namespace
}  // namespace harborline::cli
