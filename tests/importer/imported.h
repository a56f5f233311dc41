#pragma once

#include "importer/import.h"

namespace harborline::importer {

// For a test that does not ask what was left out.
inline City imported(const SourceText& source, const Options& options = {}) {
  Account account;
  return import_city(source, options, account);
}

}  // namespace harborline::importer
