#include <CLI/CLI.hpp>

#include "base/progress.h"
#include "cli/arrivals_option.h"
#include "cli/command.h"
#include "console/plain_text.h"
#include "diagnosis/diagnosis.h"
#include "records/report_reader.h"

namespace harborline::cli {
namespace {

using console::Json;

// Returns the number of broken lines.
std::size_t read_into(diagnosis::Diagnosis& diagnosis, const std::string& path, records::Arrivals arrivals) {
  records::ReportReader reader(path, arrivals);
  Progress progress;
  records::BrokenLines broken;
  for (RecordedReport recorded; reader.next(recorded, broken);) {
    diagnosis.add(recorded, reader.is_arrival_given());
    progress.show("read {} MiB", reader.bytes_read() >> 20);
  }
  return broken.count();
}

int diagnose(const std::string& path, records::Arrivals arrivals, bool as_json) {
  diagnosis::Diagnosis diagnosis;
  const std::size_t broken = read_into(diagnosis, path, arrivals);
  const auto results = diagnosis.results();
  if (results.empty()) throw Error("{}: it has no usable report", path);

  Json faults = Json::array();
  std::map<std::string, std::size_t> checked;
  std::size_t unexamined = 0;
  for (const auto& [vehicle, checks] : results) {
    unexamined +=
        std::ranges::none_of(checks, [](const auto& check) { return check.verdict.checked; }) ? 1 : 0;
    for (const auto& [name, verdict] : checks) {
      checked[name] += verdict.checked ? 1 : 0;
      if (verdict.is_fault())
        faults.push_back({{"vehicle", vehicle}, {"check", name}, {"fault", verdict.fault}});
    }
  }
  if (faults.empty() && broken == 0 && 2 * unexamined > results.size()) {
    throw Error(
        "{}: it has too little to check anything of {} of its {} vehicles. Record a minute of driving", path,
        unexamined, results.size());
  }
  const Json answer{
      {"vehicles", results.size()}, {"broken_lines", broken}, {"checked", checked}, {"faults", faults}};
  fmt::print("{}", as_json ? console::text_of(answer, 2) + '\n' : console::diagnosis_report(answer));
  return faults.empty() && broken == 0 ? 0 : 1;
}

Action declare(CLI::App& app) {
  auto path = std::make_shared<std::string>();
  app.add_option("--reports", *path, "The recording, or - for standard input")->required();
  const CLI::Option* json = app.add_flag("--json")->description("Print JSON");
  auto arrivals = std::make_shared<records::Arrivals>(records::Arrivals::kUsed);
  add_arrivals_option(app, *arrivals);
  return [path, arrivals, json] { return diagnose(*path, *arrivals, json->count() > 0); };
}

const Command kDiagnose("diagnose", "Name the usual integration faults in a recording", declare);

}  // namespace
}  // namespace harborline::cli
