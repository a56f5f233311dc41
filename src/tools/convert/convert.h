// Between captures of standard messages and recordings. docs/standard-messages.md has the formats.
#pragma once

#include <functional>
#include <span>

#include "convert/senders_file.h"
#include "records/arrivals.h"
#include "records/line_reader.h"

namespace harborline::convert {

struct SenderFaults {
  std::vector<std::string> losses, omissions;
};

struct CaptureSummary {
  std::size_t reports = 0, repeats = 0, broken_lines = 0;
  std::vector<SenderFaults> senders;  // In their order.
};

// A report whose objects were left out beyond its range is followed by an unbound one that says how far.
CaptureSummary read_capture(std::span<const Sender> senders, records::LineReader& lines,
                            const std::function<void(const RecordedReport&)>& on_report);

// Both say on standard error what they left out, and return false if that was everything. They throw Error.
bool write_recording(std::span<const Sender> senders, const std::filesystem::path& capture,
                     const std::filesystem::path& out);
bool write_capture(std::span<const Sender> senders, const std::filesystem::path& recording,
                   records::Arrivals arrivals, const std::filesystem::path& out);

}  // namespace harborline::convert
