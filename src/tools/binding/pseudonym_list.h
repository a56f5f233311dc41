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

struct PseudonymList {
  std::string source;
  std::vector<ListedPseudonym> rows;
};

// Throws Error, naming the line.
PseudonymList read_pseudonym_list(const std::filesystem::path& path);

}  // namespace harborline::binding
