// An enrolment CSV, with the further columns that senders of standard messages need.
#pragma once

#include <filesystem>

#include "v2x/outfit.h"

namespace harborline::convert {

struct Sender {
  RecordedReport identity;  // With no report in it.
  v2x::Outfit outfit;
  std::vector<std::uint32_t> station_ids;
};

// Throws Error, naming the line.
std::vector<Sender> read_senders(const std::filesystem::path& path);

}  // namespace harborline::convert
