// A CSV of pseudonym certificates, with the columns `vehicle`, `pseudonym` and `expires`.
#pragma once

#include "geonet/certificate.h"

namespace harborline::binding {

struct ListedPseudonym {
  std::string vehicle;
  geonet::CertificateId pseudonym{};
  WallTime expires;
  std::size_t line = 0;
};

enum class Purpose : std::uint8_t { kBind, kWithdraw };

struct PseudonymList {
  std::string source;
  std::vector<ListedPseudonym> rows;
  Purpose purpose = Purpose::kBind;
};

// A withdrawal's time is under `ends`, and is the past if that is blank or missing. Throws Error, naming the
// line.
PseudonymList read_pseudonym_list(const std::filesystem::path& path, Purpose purpose);

}  // namespace harborline::binding
