"""TaskSet, which runs the power-off that follows each reset."""

import asyncio

from qfence_lab.tasks import TaskSet


def test_stop_without_timeout_awaits_task_that_starts_during_it():
    async def run_tasks():
        tasks = TaskSet()

        async def start_second_task():
            return tasks.start_task(asyncio.sleep(0.05, "finished"))
        first_task = tasks.start_task(start_second_task())
        await tasks.stop(timeout_s=None)
        return first_task.result()

    second_task = asyncio.run(run_tasks())
    assert not second_task.cancelled() and second_task.result() == "finished"
