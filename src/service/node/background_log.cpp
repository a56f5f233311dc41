#include "node/background_log.h"

#include <spdlog/async.h>
#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

namespace harborline::node {
namespace {

// Lines that wait for a slow log. Past this the oldest are dropped, so that logging never stalls a lane.
constexpr std::size_t kMaxLogBacklog = 1024;

}  // namespace

BackgroundLog::BackgroundLog(const std::string& name) {
  spdlog::init_thread_pool(kMaxLogBacklog, 1);
  spdlog::set_default_logger(spdlog::create_async_nb<spdlog::sinks::stderr_sink_mt>(name));
  spdlog::set_pattern("%Y-%m-%dT%H:%M:%S.%eZ %n %l: %v", spdlog::pattern_time_type::utc);
}

BackgroundLog::~BackgroundLog() { spdlog::shutdown(); }

}  // namespace harborline::node
