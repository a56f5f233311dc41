// How large a recording's requests are on the wire: whole, and as deltas on each vehicle's last.
//
//   wire_report_size_bench REPORTS
#include <map>

#include "base/error.h"
#include "records/report_reader.h"
#include "wire/messages.h"
#include "wire/report_codec.h"
#include "wire/request_delta.h"

namespace harborline {
namespace {

void measure(const std::filesystem::path& path, bool keeps_ids) {
  using Clock = std::chrono::steady_clock;
  records::ReportReader reader(path);
  std::map<std::string, Bytes> bases;
  double reports = 0, whole_bytes = 0, delta_bytes = 0;
  std::chrono::duration<double, std::micro> writing{}, reading{};
  Bytes request, delta, rebuilt;
  for (RecordedReport line; reader.next(line);) {
    for (Detection& object : line.report.objects) object.id = keeps_ids ? object.id : std::nullopt;
    request.clear(), delta.clear();
    Writer writer(request);
    wire::Request{.acknowledged = wire::Acknowledged{}, .sent = line.arrives}.head_fields(writer);
    wire::write_report(line.report, request);
    Bytes& base = bases[line.vehicle];
    if (!base.empty()) {
      const auto start = Clock::now();
      wire::write_request_delta(base, request, delta);
      const auto written = Clock::now();
      invariant(wire::read_request_delta(base, delta, rebuilt) && rebuilt == request, "a delta is exact");
      reading += Clock::now() - written;
      writing += written - start;
      ++reports;
      whole_bytes += static_cast<double>(request.size());
      delta_bytes += static_cast<double>(delta.size());
    }
    base = request;
  }
  fmt::print("| {} | {:.0f} | {:.0f} | {:.2f} | {:.2f} |\n", keeps_ids ? "kept" : "removed",
             whole_bytes / reports, delta_bytes / reports, writing.count() / reports,
             reading.count() / reports);
}

}  // namespace
}  // namespace harborline

int main(int argc, char** argv) try {
  if (argc != 2) throw harborline::Error("usage: wire_report_size_bench REPORTS");
  std::puts("| ids | bytes whole | bytes as a delta | microseconds to write | to read |");
  for (const bool keeps_ids : {true, false}) harborline::measure(argv[1], keeps_ids);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 2;
}
