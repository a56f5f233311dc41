#include <CLI/CLI.hpp>

#include "base/account.h"
#include "base/progress.h"
#include "base/read_ahead.h"
#include "cli/arrivals_option.h"
#include "cli/command.h"
#include "console/plain_text.h"
#include "convert/convert.h"
#include "diagnosis/diagnosis.h"
#include "records/report_reader.h"

namespace harborline::cli {
namespace {

using console::Json;

constexpr std::size_t kReportsInBatch = 4096;

struct Options {
  std::string path;
  std::string senders;  // With these, `path` is a capture.
  records::Arrivals arrivals = records::Arrivals::kUsed;
  bool as_json = false;
};

// Returns the number of broken lines.
std::size_t read_into(diagnosis::Diagnosis& diagnosis, const std::string& path, records::Arrivals arrivals) {
  records::ReportReader reader(path, arrivals);
  Progress progress;
  records::BrokenLines broken;
  struct Read {
    RecordedReport recorded;
    bool is_arrival_given = false;
    std::uint64_t bytes = 0;
  };
  const auto read_one = [&]() -> std::optional<Read> {
    RecordedReport recorded;
    if (!reader.next(recorded, broken)) return std::nullopt;
    return Read{std::move(recorded), reader.is_arrival_given(), reader.bytes_read()};
  };
  const std::optional<std::uint64_t> total = reader.total_bytes();
  for (ReadAhead<Read> reports(read_one, kReportsInBatch); reports.front() != nullptr;) {
    Read read = reports.pop();
    diagnosis.add(std::move(read.recorded), read.is_arrival_given);
    if (total) {
      progress.show_share("examining", read.bytes, *total);
    } else {
      progress.show("read {} MiB", read.bytes >> 20);
    }
  }
  return broken.count();
}

// The same for a capture. It adds what is wrong with each sender's messages to `faults`.
std::size_t read_capture_into(diagnosis::Diagnosis& diagnosis, const Options& options, Json& faults) {
  const std::vector<convert::Sender> senders = convert::read_senders(options.senders);
  records::LineReader lines(options.path);
  const convert::CaptureSummary summary =
      convert::read_capture(senders, lines, [&](const RecordedReport& recorded) {
        if (!recorded.is_unbound) diagnosis.add(recorded, true);
      });
  for (std::size_t index = 0; index < senders.size(); ++index) {
    const auto add = [&](const char* check, const std::vector<std::string>& phrases) {
      for (const std::string& phrase : phrases)
        faults.push_back({{"vehicle", senders[index].identity.vehicle}, {"check", check}, {"fault", phrase}});
    };
    add("messages", summary.senders[index].losses);
    add("omission", summary.senders[index].omissions);
  }
  return summary.broken_lines;
}

int diagnose(const Options& options) {
  const auto& [path, senders, arrivals, as_json] = options;
  diagnosis::Diagnosis diagnosis;
  Json faults = Json::array();
  const std::size_t broken =
      senders.empty() ? read_into(diagnosis, path, arrivals) : read_capture_into(diagnosis, options, faults);
  const auto results = diagnosis.results();
  if (results.empty() && faults.empty()) throw Error("{}: it has no usable report", path);

  std::map<std::string, std::size_t> checked;
  std::size_t unexamined = 0;
  Account doubts;
  for (const auto& [vehicle, checks] : results) {
    unexamined +=
        std::ranges::none_of(checks, [](const auto& check) { return check.verdict.checked; }) ? 1 : 0;
    for (const auto& [name, verdict] : checks) {
      checked[name] += verdict.checked ? 1 : 0;
      if (verdict.is_doubtful)
        doubts.note(fmt::format("only a longer drive with turns can settle a doubt about the {}", name),
                    vehicle);
      if (verdict.is_fault())
        faults.push_back({{"vehicle", vehicle},
                          {"check", name},
                          {"fault", verdict.fault},
                          {"kind", name_of(verdict.kind)}});
    }
  }
  fmt::print(stderr, "{}", doubts.text(path));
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
  auto options = std::make_shared<Options>();
  CLI::Option_group* input = app.add_option_group("Input");
  input->add_option("--reports", options->path, "The recording, or - for standard input");
  CLI::Option* messages = input->add_option("--messages", options->path, "A capture of standard messages");
  input->require_option(1);
  messages->needs(app.add_option("--senders", options->senders, "The capture's senders, as for convert")
                      ->needs(messages));
  app.add_flag("--json", options->as_json, "Print JSON");
  add_arrivals_option(app, options->arrivals);
  return [options] { return diagnose(*options); };
}

const Command kDiagnose("diagnose", "Name the usual integration faults in a recording", declare);

}  // namespace
}  // namespace harborline::cli
