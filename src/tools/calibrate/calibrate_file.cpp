#include "calibrate/calibrate_file.h"

#include <deque>

#include "base/error.h"
#include "base/file.h"
#include "base/progress.h"
#include "replay/replay.h"
#include "replay/report_pipeline.h"

namespace harborline::calibrate {
namespace {

using replay::ReportPipeline;

// A copy of what can be read only once. It has no name in any folder, and ends with the process.
std::filesystem::path spool(InputFile& in) {
  std::FILE* copy = std::tmpfile();
  if (copy == nullptr) throw Error("can't make a temporary copy of {}", in.name());
  std::filesystem::path name = fmt::format("/proc/self/fd/{}", fileno(copy));
  OutputFile out(name);
  std::vector<char> buffer(1 << 20);
  for (std::size_t size = 0; (size = in.read_some(buffer)) > 0;) out.write({buffer.data(), size});
  out.flush();
  return name;
}

}  // namespace

Checked calibrate_file(const City& city, const std::filesystem::path& reports, records::Arrivals arrivals) {
  const bool once_only = reports == "-" || std::filesystem::is_fifo(reports);
  InputFile original(reports);
  const std::filesystem::path path = once_only ? spool(original) : reports;
  records::VehicleNames names;
  std::deque<ReportPipeline> passes;  // All are kept, since a thread of the pool may still be leaving one.
  std::atomic<ReportPipeline*> current = nullptr;
  replay::WorkerPool pool(replay::threads_for(city), [&] {
    ReportPipeline* input = current;
    return input != nullptr && input->parse_some();
  });
  Progress progress;
  const Source source = [&](const std::function<void(RecordedReport)>& take) {
    const bool is_first = passes.empty();
    ReportPipeline& input =
        passes.emplace_back(records::RecordingLines(path, arrivals, original.name()), names,
                            is_first ? ReportPipeline::kAloud : ReportPipeline::kQuiet);
    current = &input;
    const auto feed = [&](RecordedReport& report) {
      if (!report.is_unbound) take(std::move(report));
      progress.show("pass {}: read {} reports", passes.size(), input.reports());
    };
    input.drain(pool, feed, [] {});
    if (is_first)
      fmt::print(stderr, "read {} reports, and skipped {} broken lines\n", input.reports(),
                 input.broken_lines());
  };
  return calibrate_and_check(city, source, &pool);
}

}  // namespace harborline::calibrate
