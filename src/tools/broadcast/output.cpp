#include "broadcast/output.h"

namespace harborline::broadcast {

Output read_output(TomlSection& section) {
  Output output{.segments = section.texts("segments")};
  section.choice("format", output.form, kFormNames);
  section.flag("ground", output.with_ground);
  read_host_port(section, "udp", output.unit);
  if (!output.unit.host.empty()) {
    section.require(output.form != Form::kJson, "scenes for udp need a format of cpm-cdd211 or cpm-cdd241");
    section.demand("segments", !output.segments.empty());
    return output;
  }
  output.broker = mqtt::read_broker(section);
  std::string topic = fmt::format("harborline/scenes/{}/{{segment}}", kFormNames[raw(output.form)]);
  section.text("topic", topic);
  try {
    output.topic.emplace(topic);
  } catch (const Error& fault) {
    section.require(false, fault.what());
  }
  return output;
}

}  // namespace harborline::broadcast
