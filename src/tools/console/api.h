#pragma once

#include "console/watch.h"
#include "http/server.h"

namespace harborline::console {

http::Response refusal(int status, std::string_view cause);

// What the page may ask, under /api/. Safe across threads.
class Api {
 public:
  // The archive may be empty, for none.
  Api(const cluster::Directory& directory, std::filesystem::path archive);

  // An operator whose key the cluster refuses gets nothing, not even what was learnt before.
  http::Response answer(const http::Request& request);

 private:
  std::optional<std::string> json_for(const http::Request& request);
  std::set<RegionId> regions_in(const std::string& list);
  std::string scenes(const std::set<RegionId>& regions);
  Json flags();
  Json vehicles(const std::string& search);
  Json decide(const std::string& body);
  http::Response audit();

  Watch watch_;
  Desk& desk_;
  std::filesystem::path archive_;
};

}  // namespace harborline::console
