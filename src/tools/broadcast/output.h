#pragma once

#include "base/endpoint.h"
#include "broadcast/forms.h"
#include "broadcast/topics.h"
#include "mqtt/broker.h"

namespace harborline::broadcast {

// One [[scenes]] table of a gateway's file.
struct Output {
  Form form = Form::kJson;
  std::vector<std::string> segments;  // None means all.
  bool with_ground = false;
  // It has either a topic and its broker, or a roadside unit.
  std::optional<TopicPattern> topic;
  mqtt::Broker broker;
  HostPort unit;
};

// Throws Error.
Output read_output(TomlSection& section);

}  // namespace harborline::broadcast
