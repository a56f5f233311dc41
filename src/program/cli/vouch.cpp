#include "admin/vouching.h"
#include "cli/command.h"
#include "cli/outcome.h"
#include "console/decision.h"
#include "host/signed_vouch.h"

namespace harborline::cli {
namespace {

// A home takes about 3 s to find that a dossier is lost.
constexpr Duration kPatience = 6s;

struct Options {
  std::filesystem::path directory;
  std::vector<std::string> regions;
  std::string reason;
  Outcome outcome;
};

int run(Options& options) {
  const cluster::Directory directory(options.directory);
  console::Desk desk(directory, kPatience);
  link::OperatorClient& client = desk.client();
  std::vector<RegionId> regions;
  regions.reserve(options.regions.size());
  for (const std::string& name : options.regions)
    regions.push_back(admin::region_named(*client.cluster()->city, name));
  const auto sign = [&](RegionId region) {
    return host::signed_vouch({region, options.reason, directory.operator_key().secret.public_key()},
                              directory.authority());
  };
  std::vector<std::string> doubts;
  const std::vector<admin::Vouched> outcomes =
      admin::vouch(client, regions, sign, [&] { doubts = console::put_back_lost_flags(desk); });
  admin::fence(directory, outcomes);

  options.outcome["regions"] = nlohmann::json::array();
  if (outcomes.empty()) options.outcome.say("Every region is served, so there is nothing to vouch for.");
  for (const auto& [region, served, refusal, restarted_in, lacks_commits, had_copy] : outcomes) {
    const std::string name = region_name(region);
    options.outcome["regions"].push_back({{"region", name},
                                          {"vouched", refusal.empty()},
                                          {"served", served},
                                          {"lost_records", lacks_commits},
                                          {"refusal", refusal}});
    const char* result =
        served ? "served again" : "vouched for, and still not served: see `harborline status`";
    if (lacks_commits) {
      result =
          "served again, but it has lost records, so flags may be missing and its vehicles have no weight. "
          "Compare with your last audit export, and then vouch again";
    }
    options.outcome.say(fmt::format("{}: {}", name, refusal.empty() ? result : refusal));
  }
  options.outcome["doubts"] = doubts;
  if (!doubts.empty()) {
    options.outcome.say(
        fmt::format("Dossiers may still lack their flags. Run `harborline vouch --all-stuck` again once "
                    "every region is served: {}",
                    fmt::join(doubts, "; ")));
  }
  // If a region had no copy, the alarm is what was asked for, and it spreads to the others.
  const bool had_copies = std::ranges::all_of(outcomes, &admin::Vouched::had_copy);
  const auto is_mended = [had_copies](const admin::Vouched& each) {
    return each.served && each.refusal.empty() && !(each.lacks_commits && had_copies);
  };
  return options.outcome.print(doubts.empty() && std::ranges::all_of(outcomes, is_mended) ? 0 : 1);
}

Action declare(CLI::App& app) {
  auto options = std::make_shared<Options>();
  add_directory(app, options->directory);
  CLI::App* which = app.add_option_group("Which regions")->require_option(1);
  which->add_option("--region", options->regions, "As `status` names them");
  which->add_flag("--all-stuck")->description("Every region that is not served, or has lost commits");
  app.add_option("--reason", options->reason, "Why the missing disks won't return, for the record")
      ->required();
  options->outcome.add_to(app);
  app.footer("A commit that only the missing disks held is lost, and with it any flag that it raised.");
  return [options] { return run(*options); };
}

const Command kVouch{"vouch", "Restart a stuck region from the newest disk within reach, on the record",
                     declare};

}  // namespace
}  // namespace harborline::cli
