#include "cli/command.h"
#include "cli/operator_options.h"
#include "console/lost_flags.h"
#include "trust/decisions.h"

namespace harborline::cli {
namespace {

struct Arguments : OperatorOptions {
  std::string vehicle;
  std::string reason;
};

console::FetchedDossier restored(console::Desk& desk, console::FetchedDossier held,
                                 const std::string& reason) {
  if (!held.dossier.behind) throw Error("it needs no restoring: no later record of it is known to be lost");
  const console::Ledger ledger = desk.ledger();
  held.dossier = console::with_lost_flags(desk, ledger, held.vehicle, std::move(held.dossier));
  console::require_all_lost_flags(ledger, held.dossier);
  trust::Seen seen = trust::seen_in(held.dossier);
  if (seen.flags.empty())
    return desk.order(held.vehicle, host::ClearFlags{held.vehicle, held.dossier.flags_raised, reason, seen});
  seen.restores = true;
  held = desk.order(held.vehicle,
                    host::HoldFlag{held.vehicle, seen.flags.back().key.serial, reason, false, seen});
  if (held.dossier.behind) throw Error("its flag is held, but it is not restored. See `harborline status`");
  return held;
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  app.add_option("vehicle", arguments->vehicle, "Its enrolled name")->required();
  const CLI::Option* restore =
      app.add_option("--restore", arguments->reason, "Give it weight again after its record was rolled back")
          ->type_name("REASON");
  arguments->add_to(app);
  return [arguments, restore] {
    console::Desk desk = arguments->desk();
    console::FetchedDossier held = desk.dossier(arguments->vehicle);
    if (!restore->empty()) held = restored(desk, held, arguments->reason);
    return arguments->print(console::Presenter(desk).dossier(held), console::dossier_report);
  };
}

const Command kDossier("dossier", "Show what is known of a vehicle", declare);

}  // namespace
}  // namespace harborline::cli
