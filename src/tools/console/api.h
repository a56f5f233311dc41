#pragma once

#include "console/server.h"
#include "console/watch.h"
#include "http/server.h"

namespace harborline::console {

http::Response refusal(int status, std::string_view cause);

// What the page may ask, under /api/. Safe across threads.
class Api {
 public:
  Api(const cluster::Directory& directory, Offer offer);

  // An operator whose key the cluster refuses gets nothing, not even what was learnt before.
  http::Response answer(const http::Request& request);

 private:
  std::optional<std::string> json_for(const http::Request& request);
  std::set<RegionId> regions_in(const std::string& list);
  std::string scenes(const std::set<RegionId>& regions);
  Json flags();
  Json dossier(const std::string& name);
  Json vehicles(const std::string& search);
  Json decide(const std::string& body);
  http::Response audit();

  Watch watch_;
  Desk& desk_;
  std::filesystem::path archive_;
  FlagFilter owners_;  // Empty for an operator.
};

}  // namespace harborline::console
