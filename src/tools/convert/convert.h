// Between captures of standard messages and recordings. docs/standard-messages.md has the formats.
#pragma once

#include <span>

#include "convert/senders_file.h"
#include "records/arrivals.h"

namespace harborline::convert {

// Both say on standard error what they left out, and return false if that was everything. They throw Error.
bool write_recording(std::span<const Sender> senders, const std::filesystem::path& capture,
                     const std::filesystem::path& out);
bool write_capture(std::span<const Sender> senders, const std::filesystem::path& recording,
                   records::Arrivals arrivals, const std::filesystem::path& out);

}  // namespace harborline::convert
