#pragma once

#include <functional>
#include <string>

#include "cluster/directory.h"

namespace harborline::console {

struct Listening {
  std::string address = "127.0.0.1";
  int port = 8700;  // Zero takes any that is free.
};

struct Offer {
  std::filesystem::path archive;  // Empty for none.
  std::string owner;              // A group. If given, the console shows only the standing of its vehicles.
};

// Serves the console until the process ends. `on_ready` gets its address, with a fresh secret that every
// request for data must bear. Throws Error if it can't start.
void serve(const cluster::Directory& directory, const Offer& offer, const Listening& listening,
           const std::function<void(const std::string& url)>& on_ready);

}  // namespace harborline::console
