#include "base/contains.h"
#include "cli/command.h"
#include "cli/operator_options.h"
#include "console/checked_ledger.h"
#include "console/earlier_export.h"
#include "region/archive.h"

namespace harborline::cli {
namespace {

struct Arguments : OperatorOptions {
  std::string out = "-";
  std::string evidence;
  console::Period period;
};

// A line for each flag whose evidence its region is bound to keep, newest first. A clip is up to 60 KB as
// text, so they are never all in memory. A region that stops answering joins the silent ones.
LongText gather_evidence(console::Desk& desk, console::Ledger& ledger, const console::Period& period) {
  LongText lines;
  console::Presenter presenter(desk);
  std::map<RegionId, std::size_t> newer;
  for (const console::LedgerFlag& flag : ledger.flags) {
    const bool is_kept = newer[flag.region]++ < region::Archive::kMostClips || !flag.is_closed();
    if (!is_kept || contains(ledger.silent, flag.region) || !period.has(presenter.flag(flag))) continue;
    FlagEvidence clip;
    try {
      clip = desk.clip_of(flag);
    } catch (const Error&) {
      ledger.silent.push_back(flag.region);
      continue;
    }
    lines.add(console::text_of(presenter.evidence(flag, clip)) + '\n');
  }
  return lines;
}

Action declare(CLI::App& app) {
  auto arguments = std::make_shared<Arguments>();
  arguments->add_to(app);
  app.add_option("--out", arguments->out, "The file to write")->capture_default_str();
  app.add_option("--evidence", arguments->evidence, "Write the flags' evidence to this file, as JSON Lines");
  add_period(app, arguments->period);
  return [arguments] {
    require_apart(cluster::Directory(arguments->directory).own_files(),
                  {arguments->out, arguments->evidence});
    if (arguments->out == "-" && arguments->evidence == "-") throw Error("give --out or --evidence a file");
    console::Desk desk = arguments->desk();
    console::Ledger ledger = console::checked_ledger(desk);
    std::optional<LongText> evidence;
    if (!arguments->evidence.empty()) evidence = gather_evidence(desk, ledger, arguments->period);
    desk.add_accesses(ledger);
    const bool is_complete = ledger.silent.empty();
    const std::string clips = evidence ? place_for_export(arguments->evidence, is_complete) : "";
    console::Json audit = console::Presenter(desk).audit(ledger);
    for (const std::string& file : {arguments->out, arguments->evidence}) {
      if (is_complete) console::keep_if_last_copy(file, audit, *desk.client().cluster());
    }
    if (evidence) evidence->write_whole(clips);
    std::erase_if(audit["events"].get_ref<console::Json::array_t&>(),
                  [&](const console::Json& row) { return !arguments->period.has(row); });
    const int status = arguments->print(audit, console::audit_csv, arguments->out, is_complete);
    return clips == arguments->evidence ? status : 1;
  };
}

const Command kAudit("audit", "Export every flag and every operator's act, as CSV or JSON", declare);

}  // namespace
}  // namespace harborline::cli
