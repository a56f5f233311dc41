// An enrolment CSV, with the further columns that senders of standard messages need.
#pragma once

#include <filesystem>

#include "admin/application.h"
#include "v2x/outfit.h"

namespace harborline::convert {

struct Sender {
  RecordedReport identity;  // With no report in it.
  v2x::Outfit outfit;
  std::vector<std::uint32_t> station_ids;
  admin::Application application;
  std::vector<std::string> topics;  // These two are declared authentic.
  std::vector<Endpoint> addresses;
};

// A gateway can know a sender by other means.
enum class Ids : std::uint8_t { kRequired, kOptional };

// Throws Error, naming the line.
std::vector<Sender> read_senders(const std::filesystem::path& path, Ids ids = Ids::kRequired);

}  // namespace harborline::convert
